"""Each miss says what became of its block."""

import random

import pytest
from cluster import eventually, together_and_apart
from disk.tiers import Rig
from indexes import run_of
from retention.prompts import Prompt, flood, replica_of, run

from kvpact import MissCause, Reason
from kvpact.cli import main
from kvpact.node.index.causes import causes_of
from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.memory.departures import Departures
from kvpact.protocol import details
from kvpact.protocol.revocations import retirement, withdrawal
from kvpact.protocol.terms import Terms


def causes(prompt):
    """By a match, a lookup and a reload, on all ranks, once the nodes answer."""
    assert prompt.hits() < len(prompt.keys)
    replica, keys = prompt.replica, prompt.stored.exact_keys
    calls = replica.submit("match", prompt.hashes, tenant=prompt.tenant)
    calls += replica.submit("lookup", keys) + replica.submit("reload", keys, range(len(keys)))
    done = [call.result(20) for call in calls]
    assert {each.reasons[each.leading_hits] for each in done} == {Reason.ABSENT}
    return {each.miss_cause for each in done}


@together_and_apart
def test_evicted_expired_revoked_and_new_blocks_are_told_apart(cluster):
    cluster.node("1MiB")
    evicted = Prompt(replica := replica_of(cluster))
    flood(replica, 4)
    expired, erased = Prompt(replica, expire_s=0.1), Prompt(replica, tenant="acme")
    kept = Prompt(replica)
    assert kept.match().miss_cause is kept.offload(expire_s=0.1).miss_cause is None
    assert main(["erase", "acme", "--store", cluster.store, "--yes"]) == 0
    kept.wait_out(0.1)
    assert causes(evicted) == {MissCause.EVICTED} and causes(erased) == {MissCause.REVOKED}
    assert causes(expired) == {MissCause.EXPIRED} and kept.hits() == 4
    for kind in ("match", "lookup"):
        assert run(replica, kind, [*Prompt(replica).hashes, b"new"]).miss_cause == "never_stored"


@pytest.mark.slow
def test_a_block_that_went_with_its_node_is_lost(cluster):
    nodes = [cluster.node() for _ in range(4)]
    prompt = Prompt(replica_of(cluster), 20)
    (first,) = [node for node in nodes if node.stats().blocks == 16]
    first.kill()
    assert prompt.match().miss_cause is MissCause.LOST
    first.start()
    assert causes(prompt) == {MissCause.LOST}


def test_a_block_whose_offload_waits_for_a_rank_is_in_flight(cluster):
    writer, reader = cluster.replica(2, peer_timeout_s=10), cluster.replica(2)
    keys = writer.run("match", [b"block"]).keys
    writer.ranks[0].offload(99, keys, [0])
    eventually(lambda: cluster.nodes[0].stats().staged_writes)
    assert run(reader, "match", [b"block"]).miss_cause is MissCause.IN_FLIGHT
    assert run(reader, "lookup", keys).miss_cause is MissCause.IN_FLIGHT


def test_a_drive_tells_why_its_blocks_have_gone():
    rig, rng = Rig(), random.Random(0)
    blocks = [*rig.store(run_of(rng, 1), terms=Terms(expire_s=9)), *rig.store(run_of(rng, 1))]
    rig.settle(10)
    rig.restart()
    assert causes_of(rig.index, blocks, bytes(rig.has(blocks)), True, SHOW_ALL) == bytes(
        [details.EXPIRED]
    )
    while rig.has(blocks)[1]:
        rig.store(run_of(rng, 8))
    assert causes_of(rig.index, blocks[1:], b"\0", True, SHOW_ALL) == bytes([details.EVICTED])


def test_a_block_on_a_drive_is_called_revoked_only_if_it_is():
    """K491. Such a block misses while its drive is sick, or for the key of another write."""
    rig, rng = Rig(), random.Random(0)
    (sound,), (retired,) = (rig.store(run_of(rng, 1), generation=g * 16) for g in (b"g", b"o"))
    ((withdrawn, stamp),) = rig.store(run_of(rng, 1)).items()
    rig.settle(10)
    rig.restart()
    rig.index.revoke([retirement(b"o" * 16), withdrawal(stamp, 1)])
    found = causes_of(rig.index, [sound, retired, withdrawn], bytes(3), True, SHOW_ALL)
    assert list(found) == [details.LOST, details.REVOKED, details.REVOKED]


def test_the_smallest_table_remembers_ten_thousand_departures_and_invents_none():
    rng, table = random.Random(0), Departures(0)
    table.add(gone := rng.randbytes(16 * 10_000), details.EVICTED)
    table.add(gone[:16], details.EXPIRED)
    assert table.of(gone).count(details.EVICTED) > 9_950 and table.of(gone)[0] == details.EXPIRED
    assert not any(table.of(rng.randbytes(16 * 100_000)))
    with pytest.raises(ValueError, match="wrong size"):
        table.of(b"no id")
