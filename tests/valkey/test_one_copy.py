"""Valkey cannot promise a second copy, and says so."""

import pytest

from kvpact import Reason

pytestmark = pytest.mark.valkey


def test_an_offload_with_two_copies_fails_and_stores_nothing(cluster, start):
    replica = cluster.replica(ranks=2, store=(store := start()).url)
    assert replica.run("offload", [b"a"], [0], copies=2).reasons == (Reason.UNSUPPORTED,)
    assert not store.held() and all(replica.run("offload", [b"a"], [0]).ok)
