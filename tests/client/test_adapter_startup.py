"""An engine stops a worker that failed to start by a signal whose handler raises. Python ignores
what is raised in a finalizer, so none may be left to run."""

import logging

import pytest

from kvpact import ReplicaError
from kvpact.adapters.startup import await_store


def test_a_rank_that_is_turned_away_has_closed_its_executor_and_its_pool(cluster):
    [executor] = cluster.replica(1, ready=False, secret="guess").ranks
    with pytest.raises(ReplicaError, match="wrong secret"):
        await_store(executor, logging.getLogger(__name__))
    assert not (executor._close.alive or executor.pool._close.alive)
