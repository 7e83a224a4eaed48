"""Ranks that know each other by different names."""

import pytest
from proxy import Proxy


def test_a_rank_is_not_turned_away_for_good_while_its_address_is_silent(cluster):
    replica = cluster.replica(2)
    replica.close()
    proxy = cluster.enter_context(Proxy(replica.addresses[1]))
    proxy.swallowing = True
    replica.ranks[0] = replica.open_rank(0, ranks=[replica.addresses[0], proxy.address])
    replica.ranks[1] = replica.open_rank(1)
    with pytest.raises(TimeoutError, match="expects its rank 1"):
        replica.ranks[1].wait_ready(4)
    proxy.swallowing = False
    assert all(replica.wait_ready().run("offload", [b"key"], [0]).ok)
