"""Shows that a simulation's checks catch a planted bug."""

from simulation.checks import Violation


def assert_caught(bug, promise, simulate, seeds):
    """Some seed breaks `promise` with the bug in place, and nothing without it."""

    def broken(seed):
        try:
            simulate(seed)
        except Violation as violation:
            return violation.promise
        except (AssertionError, LookupError) as error:  # the code broke down before any promise did
            return error
        return None

    def caught(seed):
        with bug():
            if broken(seed) != promise:
                return False
        return broken(seed) is None

    assert any(map(caught, range(seeds)))
