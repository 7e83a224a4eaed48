"""A namespace need not fit the ranks' handshake."""

import pytest

from kvpact import Namespace, ReplicaError


def test_long_namespaces_link_only_if_they_are_equal(cluster):
    layout = "é" * 17_000
    replica = cluster.replica(2, namespace=Namespace("model", "uint8", layout=layout))
    assert all(replica.run("offload", [b"key"], [0]).ok)
    replica.ranks[1].close()
    other = Namespace("model", "uint8", layout=layout + "!")
    replica.ranks[1] = replica.open_rank(1, namespace=other)
    with pytest.raises(ReplicaError, match="another namespace"):
        replica.ranks[1].wait_ready()
