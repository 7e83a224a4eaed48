"""Two executors over one pool."""

import pytest


@pytest.mark.parametrize("first", ["offload", "reload"])
@pytest.mark.parametrize("second", ["offload", "reload"])
def test_they_share_a_slot_only_for_offloads(cluster, first, second):
    replica = cluster.replica(1)
    [one], pool = replica.ranks, replica.pools[0]
    with replica.open_rank(0, ranks=[cluster.address()]) as other:
        other.wait_ready()
        call = getattr(one, first)(1, [b"key"], [1])
        if first != "offload" or second != "offload":
            with pytest.raises(ValueError, match="slot 1 is in use"):
                getattr(other, second)(1, [b"a", b"b"], [0, 1])
            assert pool.in_use(range(4)) == {1}
            call.result(10)
        getattr(other, second)(1, [b"a", b"b"], [0, 1]).result(10)
        call.result(10)
        assert not pool.in_use(range(4))
