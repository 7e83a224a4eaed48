"""A tenant that floods a node's memory, its link or a replica leaves the others what they had."""

import json
from itertools import count
from random import Random

import pytest
from cluster import eventually
from open_bugs import open_bug, promised
from searching import hits, kvpact, names, stats, write
from xxhash import xxh3_128_digest

from benchmarks.tenants import BLOCK_BYTES, FLOODS, Request, chats, flood, in_model, serve
from kvpact.cli.tenants import list_tenants
from kvpact.client.shedding import TenantLots
from kvpact.health.floods import MOST_COUNTED, Floods
from kvpact.ipc.channel import SHARES
from kvpact.node.eviction import tenants
from kvpact.node.index.index import Index
from kvpact.node.link.turns import Transfer, Turns
from kvpact.protocol.messages import Job
from kvpact.store_option.locator import parse_store


@pytest.mark.parametrize(
    ("shares", "flooding", "owed"),
    [
        ({b"a": 1, b"b": 1}, {b"a", b"b"}, 1 / 4),
        ({b"a": 6, b"b": 3, b"c": 2}, set(), None),
        ({b"": 9, b"a": 1}, set(), None),
        ({b"a": 3, b"b": 1}, {b"a"}, 0),
        ({b"a": 3, b"": 1}, {b"a"}, 0),
        ({b"a": 4, b"b": 4, b"c": 1}, {b"a", b"b"}, 1 / 3),
        ({b"a": 3, b"b": 1, b"c": 1, b"d": 1}, {b"a"}, 1 / 4),
        ({b"a": 99, b"b": 1}, {b"a"}, 1 / 2),
    ],
)
def test_who_floods_and_what_it_is_owed(shares, flooding, owed):
    floods = Floods(len(shares))
    for tenant, share in list(shares.items()) * 20:
        floods.count(tenant, share)
    assert floods.flooding == flooding
    assert owed is None or floods.owed_share == pytest.approx(owed)


def test_a_lull_does_not_end_a_flood():
    floods = Floods(2)
    for share, is_owed in ((0.6, True), (0.75, False), (0.6, False), (0.5, True)):
        for _ in range(50):
            floods.count(b"a", share), floods.count(b"b", 1 - share)
        assert (floods.owed_share > 0) == is_owed


@pytest.mark.slow
@pytest.mark.parametrize("kind", FLOODS)
def test_a_flood_leaves_the_others_their_hits(kind):
    others = chats(0, 5000, requests_per_s=30, seconds=60, think_s=1)
    alone, both = in_model(others, 1500), sorted(others + flood(kind, others, 3, think_s=1))
    assert in_model(both, 1500)["hits"] >= 0.95 * alone["hits"]


@pytest.mark.slow
@open_bug("K470: promise 2 gives a flood's new blocks 8% of a node")
def test_a_flood_leaves_the_others_their_hits_in_a_store_that_is_far_too_small():
    others = chats(0, 5000, requests_per_s=60, seconds=30, think_s=2)
    both = sorted(others + flood("unread", others, 3, think_s=2))
    promised(in_model(both, 1500)["hits"] >= 0.95 * in_model(others, 1500)["hits"])


class Node:
    def __init__(self, blocks):
        self.index, self._tags = Index(blocks * BLOCK_BYTES), count()

    def ask(self, tenant, documents):
        """Returns the hits of documents of four blocks."""
        requests = [Request(0, tenant, list(range(4 * n, 4 * n + 4))) for n in documents]
        tags = (xxh3_128_digest(b"%d" % number) for number in self._tags)
        return sum(map(serve, [self.index] * len(requests), requests, tags))


def test_a_silent_tenant_outlasts_a_flood_but_not_for_ever():
    node = Node(200)
    node.ask("quiet", range(20))
    node.ask("flooder", range(500))  # ten times the capacity
    assert node.ask("quiet", range(20)) == 80
    node.ask("flooder", range(500, 2500))
    assert node.ask("quiet", range(20)) == 0


def test_a_lone_tenant_has_the_whole_node():
    node = Node(200)
    node.ask("acme", range(200))
    assert node.ask("acme", range(150, 200)) == 200


def test_a_node_remembers_only_so_many_tenants(monkeypatch):
    monkeypatch.setattr(tenants, "MAX_IDLE_TENANTS", 100)
    node, floods = Node(200), Floods(1e9)
    for number in range(1000):
        node.ask(f"tenant {number}", [0])
    assert len(node.index.published.tenants.accounts) <= 50 + 100
    for number in range(3 * MOST_COUNTED):
        floods.count(b"%d" % number, 1)
    assert len(floods._amounts) < MOST_COUNTED


def test_a_floods_jobs_wait_for_the_others_and_add_nothing_to_their_wait():
    turns, granted = Turns(8), []

    def add(number, tenant):
        transfer = Transfer(1, 1 << 20, 1, lambda turn: granted.append((tenant, turn)), None)
        assert turns.add(transfer, Job(number.to_bytes(16), 1 << 20, 60, tenant=tenant), 0)

    def drain():
        order = []
        while turns.jobs:
            turns.advance(0)
            tenant, turn = granted.pop(0)
            order.append(tenant)
            turns.ended(turn, 0, moved=False)
        return order

    for _ in range(2):
        drain()
        for number in range(32):
            add(number, b"flooder" if number % 4 else b"quiet")
    assert turns.wait_for_s(b"quiet") == pytest.approx(turns.wait_for_s(b"flooder") / 4)
    assert drain() == [b"quiet"] * 8 + [b"flooder"] * 24
    assert turns.wait_for_s(b"quiet") == 0


def test_a_flood_of_offloads_has_only_its_own_reloads_shed():
    outbound, numbers = Turns(8, leads=(inbound := Turns(2))), count()

    def job(tenant):
        return Job(next(numbers).to_bytes(16), 1 << 20, 60, tenant=tenant)

    def add(turns, tenant):
        transfer = Transfer(1, 1 << 20, 1, None, None)
        assert turns.add(transfer, job(tenant), 0)
        return transfer

    offloads = [add(inbound, b"flooder" if number % 4 else b"quiet") for number in range(64)]
    for transfer in offloads[:32]:  # which came before the flood was known
        inbound.remove(transfer, 0)
    for _ in range(4):
        add(outbound, b"quiet")
    inbound._demand.overloaded = True
    assert [outbound.sheds(job(tenant)) for tenant in (b"quiet", b"flooder")] == [False, True]


def test_an_overloaded_replica_turns_a_floods_requests_away_first():
    rng, lots, drawn = Random(0), TenantLots(), []
    for number in range(3000):
        lots.note(tenant := b"flooder" if number % 4 else rng.randbytes(1))
        drawn.append((lots.lot(rng.randbytes(8), tenant), tenant))
    refused = [tenant for lot, tenant in drawn[1000:] if lot < 0.6 * SHARES]
    assert set(refused) == {b"flooder"}
    assert len(refused) == pytest.approx(0.6 * 2000, rel=0.1)


def disk_node(cluster, folder):
    disk = "--disk", str(folder), "--disk-capacity", "8MiB", "--disk-writes", "unlimited"
    return cluster.node("512KiB", *disk)


def write_through(node, replica, tenant, keys):
    """The next write must not evict these before the drive has had its say."""

    def dealt():
        now = stats(node)
        return now.disk_blocks + now.disk_evicted + now.disk_declined

    before, written = dealt(), write(replica, tenant, keys)
    eventually(lambda: dealt() >= before + len(keys))
    return written


@pytest.mark.slow
def test_a_flood_does_not_push_the_others_off_a_drive(cluster, tmp_path):
    node, quiet = disk_node(cluster, tmp_path), []
    replica = cluster.replica(1, slice_bytes=16 << 10)
    for lap in range(50):  # a third of the drive, and as much as all of it
        quiet += write_through(node, replica, "quiet", names(3, f"{lap}."))
        write_through(node, replica, "flooder", names(12, f"{lap}."))
    eventually(lambda: hits(replica, quiet) >= 0.95 * len(quiet))


@pytest.mark.slow
def test_a_quota_holds_on_a_drive_and_for_retention(cluster, tmp_path):
    node = disk_node(cluster, tmp_path)
    replica = cluster.replica(1, slice_bytes=16 << 10)
    laps = [write_through(node, replica, "acme", names(8, f"{lap}.")) for lap in range(12)]
    assert kvpact("quota", "acme", "256KiB", "--store", cluster.store).returncode == 0
    eventually(lambda: stats(node).disk_blocks == 16)
    assert [hits(replica, lap) for lap in laps] == [0] * 10 + [8] * 2
    done = replica.run("offload", names(12), [0] * 12, tenant="acme", retain_s=600)
    assert 0 < sum(done.retained) <= 8


@pytest.mark.slow
def test_status_lists_thousands_of_tenants_once_each(cluster):
    cluster.node(), cluster.node()
    replica, wanted = cluster.replica(1, slice_bytes=64), {f"t{n}": 2 for n in range(3000)}
    for start in range(0, len(wanted), 50):
        some = list(wanted)[start : start + 50]
        calls = [replica.submit("offload", names(2), [0, 0], tenant=name) for name in some]
        assert all(all(call.result(30).ok) for (call,) in calls)
    listed, unreached = list_tenants(parse_store(cluster.store), 20)
    assert ({each.name: each.blocks for each in listed}, unreached) == (wanted, [])


@pytest.mark.slow
@pytest.mark.cores(3)
def test_the_bench_passes_tenants_on_and_checks_an_erasure(tmp_path):
    """All ask for the same chain, so a block that they shared would show as damaged."""
    lines = [
        {"timestamp": 50 * number, "hash_ids": [1, 2, 3], "tenant": ["007", 7, None][number % 3]}
        for number in range(120)
    ]
    (trace := tmp_path / "trace.jsonl").write_text("\n".join(map(json.dumps, lines)))
    shape = "--replicas", 1, "--ranks", 1, "--store-nodes", 1, "--slice-bytes", 4096, "--warmup", 0
    done = kvpact("bench", "--trace", trace, *shape, "--faults", "1 erase replica:0", "--json")
    report = json.loads(done.stdout)
    assert not report["violations"]
    assert report["checks"]["erased"]["checked"]
    erased, other = report["tenants"]["007"], report["tenants"]["7"]
    assert len(report["tenants"]) == 2
    assert erased["requests"] == other["requests"] == 40
    assert 0.5 < erased["hit_ratio"] <= 38 / 40
    assert other["on_time_ratio"] > 0
