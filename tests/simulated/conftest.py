"""Lets random runs pass the ways in which the executor is known to break promise 7.

Each has a strict expected failure in test_success.py. Delete a cause here as that starts to pass.
"""

import pytest

from simulation.success import Success

KNOWN_CAUSES = {
    "refused: store_unhealthy",  # with most nodes sick, work on the others is refused too
    "overloaded",  # work is shed for a queue at another node
    "refused: overloaded",
    "rival_write",  # of two healthy writers of a block, one gives up waiting for the other
}


@pytest.fixture(autouse=True)
def known_failures(request, monkeypatch):
    fail = Success.fail

    def fail_unless_known(success, operation, causes):
        if not causes & KNOWN_CAUSES:
            fail(success, operation, causes)

    if request.path.name != "test_success.py":
        monkeypatch.setattr(Success, "fail", fail_unless_known)
        # A deadline is noticed a tick late, and then waits for slices that are on their way.
        monkeypatch.setattr(Success, "miss_deadline", lambda *_: None)
