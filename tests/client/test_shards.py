"""Ranks that hold equal slices store one copy, and still all vote."""

import pytest
from cluster import slice_of, together_and_apart

from kvpact import Reason, ReplicaError

SHARDS = (0, 0, 7, 7, 3)


def sharded(cluster, slice_bytes, shards=SHARDS, ready=True):
    replica = cluster.replica(len(shards), slice_bytes=slice_bytes, ready=False)
    replica.close()
    replica.ranks = [replica.open_rank(rank, shard=shard) for rank, shard in enumerate(shards)]
    return replica.wait_ready() if ready else replica


def fill(replica, slot, label):
    for pool, shard in zip(replica.pools, SHARDS, strict=True):
        pool[slot][:] = slice_of(label, shard, pool.slice_bytes)


@together_and_apart
@pytest.mark.parametrize("slice_bytes", [132, 3 << 20])
@pytest.mark.parametrize("placed", [False, True])
def test_one_copy_is_stored_and_every_rank_gets_it_back(cluster, slice_bytes, placed):
    writer, reader = sharded(cluster, slice_bytes), sharded(cluster, slice_bytes)
    keys = [b"a", b"b", b"c"]
    if placed:
        keys = writer.run("match", keys).keys
    for slot in range(3):
        fill(writer, slot, slot)
    writer.pools[1][2][-1] ^= 1  # its twin has other bytes
    assert writer.run("offload", keys, range(3)).reasons == (None, None, Reason.PEER_MISMATCH)
    assert cluster.nodes[0].stats().bytes_in == 3 * 3 * slice_bytes
    assert reader.run("reload", keys, range(3)).ok == (True, True, False)
    for ours, theirs in zip(reader.pools, writer.pools, strict=True):
        assert (ours[0], ours[1]) == (theirs[0], theirs[1])


@together_and_apart
def test_other_groupings_share_no_block(cluster):
    assert sharded(cluster, 64).run("offload", [b"a"], [0]).ok == (True,)
    for other in (sharded(cluster, 64, (0, 1, 0, 1, 2)), cluster.replica(3, slice_bytes=64)):
        assert other.run("lookup", [b"a"]).ok == (False,)


@together_and_apart
def test_twins_with_different_slice_sizes_are_turned_away(cluster):
    with pytest.raises(ReplicaError, match="same shard"):
        sharded(cluster, [64, 128], (0, 0), ready=False).ranks[1].wait_ready()
