"""An engine stops a worker that failed to start by a signal whose handler raises. Python ignores
what is raised in a finalizer, so none may be left to run."""

import logging

import pytest
from cluster import eventually

from kvpact import ReplicaError
from kvpact.adapters.startup import await_store


def test_a_rank_that_is_turned_away_has_closed_its_executor_and_its_pool(cluster):
    [executor] = cluster.replica(1, ready=False, secret="guess").ranks
    with pytest.raises(ReplicaError, match="wrong secret"):
        await_store(executor, logging.getLogger(__name__))
    assert not (executor._close.alive or executor.pool._close.alive)


def test_a_store_of_another_protocol_version_is_used_once_it_fits(cluster, tmp_path, caplog):
    (tmp_path / "sitecustomize.py").write_text(
        "from kvpact.protocol import version\nversion.PROTOCOL_VERSION += 1\n"
    )
    node = cluster.node(env={"PYTHONPATH": str(tmp_path)})
    replica = cluster.replica(1, ready=False)
    await_store(replica.ranks[0], logging.getLogger(__name__))
    assert "serving without the store" in caplog.text and "wrong protocol version" in caplog.text
    node.kill()
    del node.env["PYTHONPATH"]
    node.start()
    eventually(lambda: replica.run("offload", [b"key"], [0], if_absent=True).ok[0])
