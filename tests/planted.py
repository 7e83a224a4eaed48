"""Shows that a simulation's checks catch a planted bug."""

from simulation.checks import Violation


def assert_caught(bug, promise, simulate, seeds):
    """Some seed breaks `promise` with the bug in place, and nothing without it."""

    def broken(seed):
        try:
            simulate(seed)
        except Violation as violation:
            return violation.promise
        except AssertionError as error:  # the shipped code noticed first, so no promise broke
            return error
        return None

    def caught(seed):
        with bug():
            if broken(seed) != promise:
                return False
        return broken(seed) is None

    assert any(map(caught, range(seeds)))
