"""Offload and reload through the public API, on real processes."""

import pytest
from cluster import together_and_apart

from kvpact import Reason, Verdict

pytestmark = together_and_apart
STORED, FAILED, HIT, MISS = Verdict.STORED, Verdict.FAILED, Verdict.HIT, Verdict.MISS


def keys(count, prefix="k"):
    return [f"{prefix}{i}".encode() for i in range(count)]


@pytest.mark.parametrize(
    ("ranks", "slice_bytes"), [(1, 1), (2, 33_333), (8, 2 << 20), (3, [5, 70_000, 600_001])]
)
def test_another_replica_reloads_what_was_stored(cluster, ranks, slice_bytes):
    cluster.node("128MiB"), cluster.node("128MiB")
    writer = cluster.replica(ranks, 6, slice_bytes)
    reader = cluster.replica(ranks, 7, slice_bytes)
    for slot in range(6):
        writer.fill(slot, slot)
    assert writer.run("offload", keys(6), range(6)).verdicts == (STORED,) * 6
    done = reader.run("reload", keys(7), [6, 5, 4, 3, 2, 1, 0])
    assert done.verdicts == (HIT,) * 6 + (MISS,)
    assert (done.leading_hits, done.reasons[-1]) == (6, Reason.ABSENT)
    assert all(reader.holds(6 - i, i) for i in range(6))
    assert reader.run("lookup", keys(7)).ok == (True,) * 6 + (False,)


def test_a_reload_of_1500_blocks(cluster):
    cluster.node("160MiB"), cluster.node("160MiB")
    replica = cluster.replica(2, 1500, 40_000)
    for slot in range(1500):
        replica.fill(slot, slot)
    assert all(replica.run("offload", keys(1500), range(1500)).ok)
    assert replica.run("reload", keys(1500), range(1499, -1, -1)).leading_hits == 1500
    assert all(replica.holds(1499 - i, i) for i in range(1500))


def test_a_stored_block_never_changes(cluster):
    replica = cluster.replica()
    replica.fill(0, "first")
    assert replica.run("offload", [b"a"], [0]).verdicts == (STORED,)
    replica.fill(0, "unwanted")
    with pytest.raises(ValueError, match="if_absent=True"):
        replica.submit("offload", [b"a"], [0], if_absent=False)
    sent = cluster.nodes[0].stats().slices_in
    assert replica.run("offload", [b"a", b"b"], [0, 0], if_absent=True).verdicts == (HIT, STORED)
    assert cluster.nodes[0].stats().slices_in == sent + 3
    assert all(replica.run("reload", [b"a", b"b"], [1, 2]).ok)
    assert replica.holds(1, "first") and replica.holds(2, "unwanted")


def test_a_full_store_evicts_whole_blocks(cluster):
    node = cluster.node(10 * 3 * 4096)
    replica = cluster.replica()
    for i, key in enumerate(keys(40)):
        replica.fill(0, i)
        assert replica.run("offload", [key], [0]).verdicts == (STORED,)
    hits = 0
    for i, key in enumerate(keys(40)):
        if replica.run("reload", [key], [1]).ok[0]:
            hits += 1
            assert replica.holds(1, i)
    assert hits == node.stats().blocks == 10


def test_calls_without_ids_pair_by_their_names(cluster):
    replica = cluster.replica()
    replica.fill(0, "x")
    named = {"label": 0, "if_absent": True}
    first = [e.offload(None, [b"a"], [0], **named) for e in replica.ranks[:2]]
    second = [e.offload(None, [b"b"], [0], **named) for e in replica.ranks]
    first.append(replica.ranks[2].offload(None, [b"a"], [0], **named))
    assert {s.result(10).verdicts for s in first + second} == {(STORED,)}
    assert {
        s.result(10).verdicts for s in [e.reload(None, [b"a"], [1], label=0) for e in replica.ranks]
    } == {(HIT,)}
    assert replica.holds(1, "x")
