"""Compression through the public API, on real processes."""

import zlib

import pytest
from cluster import agreed, eventually, together_and_apart
from disk.nodes import Stored, disk_flags
from durable import durable_node, flip
from membership.blocks import stop
from prompts import BLOCKS, CopiedPrompt
from proxy import DOWN, Proxy

from kvpact import Reason
from kvpact.harness.load.contents import draw_contents
from kvpact.net._pump import FASTEST_CODER

KEYS = [b"%d" % n for n in range(8)]


@pytest.fixture(autouse=True)
def bfloat16_slices(monkeypatch):
    def slice_of(label, rank, size):
        return draw_contents("bfloat16", size, zlib.crc32(f"{label} {rank}".encode()))

    monkeypatch.setattr("cluster.slice_of", slice_of)
    monkeypatch.setenv("KVPACT_COMPRESSION", "on")


def ratio_at(*nodes):
    stats = [node.stats() for node in nodes]
    return sum(each.plain_bytes_in for each in stats) / sum(each.bytes_in for each in stats)


@together_and_apart
@pytest.mark.parametrize("slice_bytes", [4096, 640 << 10, [500, 70_001]])
def test_replicas_share_blocks_whatever_each_chose(cluster, monkeypatch, slice_bytes):
    node, coding = cluster.node(), cluster.replica(2, 16, slice_bytes)
    monkeypatch.setenv("KVPACT_COMPRESSION", "off")
    plain = cluster.replica(2, 16, slice_bytes)
    for replica, start, ratio in ((coding, 0, 1.465), (plain, 4, 1.19)):
        for slot in range(4):
            replica.fill(slot, start + slot)
        assert all(replica.run("offload", KEYS[start : start + 4], range(4)).ok)
        assert ratio_at(node) == pytest.approx(ratio, abs=0.02)
    for replica in (coding, plain):
        assert all(replica.run("reload", KEYS, range(8, 16)).ok)
        assert all(replica.holds(8 + n, n) for n in range(8))


@pytest.mark.skipif(FASTEST_CODER == "portable", reason="by default this processor does not code")
def test_by_default_a_node_holds_two_fifths_more(cluster, monkeypatch):
    monkeypatch.delenv("KVPACT_COMPRESSION")
    node, replica = cluster.node(50 * 2 * (16 << 10)), cluster.replica(2, 1, 16 << 10)
    for n in range(100):
        replica.fill(0, n)
        assert all(replica.run("offload", [b"%d" % n], [0]).ok)
    assert node.stats().blocks >= 70


def test_a_coded_block_that_is_damaged_on_the_node_is_a_miss_and_is_dropped(cluster, tmp_path):
    node, replica = durable_node(cluster, tmp_path), cluster.replica(2)
    replica.fill(0, "a")
    assert all(replica.run("offload", [b"a"], [0]).ok) and ratio_at(node) > 1.4
    flip(tmp_path / "kvpact.blocks", 1200)
    assert not any(replica.run("reload", [b"a"], [1]).ok)
    eventually(lambda: not node.stats().blocks)
    assert replica.run("lookup", [b"a"]).reasons == (Reason.ABSENT,)


def test_one_that_is_damaged_on_its_way_to_a_reader_stays(cluster, tmp_path):
    proxy = cluster.enter_context(Proxy((node := durable_node(cluster, tmp_path)).address))
    replica = cluster.replica(2, store=proxy.address, machines=1)
    replica.fill(0, "a")
    assert all(replica.run("offload", [b"a"], [0]).ok) and ratio_at(node) > 1.4
    proxy.damaged = (tmp_path / "kvpact.blocks").read_bytes()[1200:1216]
    assert replica.run("reload", [b"a"], [1]).reasons == (Reason.CHECKSUM,)
    proxy.damaged = None
    assert all(replica.run("reload", [b"a"], [1]).ok) and replica.holds(1, "a")


@pytest.mark.parametrize("slice_bytes", [4096, 40_000])
def test_a_coded_answer_to_a_cancelled_reload_costs_no_other_reload(cluster, slice_bytes):
    proxy = cluster.enter_context(Proxy((node := cluster.node()).address))
    replica = cluster.replica(2, 3, slice_bytes, store=proxy.address, machines=1)
    replica.fill(0, "a")
    assert all(replica.run("offload", [b"a"], [0]).ok) and ratio_at(node) > 1.4
    proxy.hold(DOWN, after_bytes=1000)
    cancelled, other = (replica.submit("reload", [b"a"], [slot]) for slot in (1, 2))
    eventually(lambda: node.stats().slices_out)
    cancelled[1].cancel()
    assert agreed(cancelled).reasons == (Reason.CANCELLED,)
    replica.fill(1, "mine")
    proxy.release()
    assert all(agreed(other).ok) and replica.holds(2, "a") and replica.holds(1, "mine")


@pytest.mark.slow
@pytest.mark.parametrize("kept_on", ["data-dir", "disk"])
def test_coded_blocks_outlast_a_restart(cluster, tmp_path, kept_on):
    if kept_on == "disk":
        node = cluster.node("1MiB", *disk_flags(tmp_path))
    else:
        node = durable_node(cluster, tmp_path)
    blocks = Stored(cluster.replica(2, 64), 64, *[node] * (kept_on == "disk"))
    assert ratio_at(node) > 1.4
    stop(node)
    node.start()
    assert blocks.hits(cluster.replica(2, 64)) == 64


@pytest.mark.slow
def test_hot_copies_are_coded_too(cluster):
    nodes = [cluster.node() for _ in range(8)]
    writer, reader = cluster.replica(ranks=2), cluster.replica(ranks=2)
    for slot in range(BLOCKS):
        writer.fill(slot, slot)
    for keys in CopiedPrompt(writer, reader).found:
        reader.fill(BLOCKS - 1, "other")
        assert all(reader.run("reload", keys, range(BLOCKS)).ok)
        assert all(reader.holds(slot, slot) for slot in range(BLOCKS))
    stats, block_bytes = [node.stats() for node in nodes], 2 * writer.pools[0].slice_bytes
    copies = sum(each.blocks for each in stats) - BLOCKS
    assert copies and copies * block_bytes / sum(each.copied_in_bytes for each in stats) > 1.44
    assert sum(each.slices_in for each in stats) == 2 * BLOCKS  # so no executor sent them
