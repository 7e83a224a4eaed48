"""Links encode and decode on the way, in bounded memory, and leave abandoned slots alone."""

import struct
import time
from array import array
from contextlib import ExitStack, suppress
from random import Random

import psutil
import pytest
from carrying import SLOTS, End, carry, random_pool, slice_in
from raw import PREFIX, encode_frame
from xxhash import xxh3_64_intdigest

from kvpact.harness.load.contents import draw_contents
from kvpact.memory import Region
from kvpact.net import pump as pumps
from kvpact.net._pump import encode, trim_scratch
from kvpact.net.loop import Loop
from kvpact.net.transfer import Payload, pack_spans

HAS_SIZES = 1 << 30
BFLOAT16 = 1


@pytest.fixture(autouse=True)
def always_compress(monkeypatch):
    monkeypatch.setenv("KVPACT_COMPRESSION", "on")


@pytest.fixture
def rig():
    with ExitStack() as stack:
        stack.callback((loop := Loop()).close)
        stack.callback((pump := pumps.Pump(loop, 2)).close)
        yield stack, loop, pump


def region_of(stack, data):
    stack.callback((region := Region.create("test", len(data))).close)
    region.view[:] = data
    return region


def run_until(loop, done):
    end_s = time.monotonic() + 30
    while not done():
        assert time.monotonic() < end_s
        loop.flush()
        loop.run_once(0.001)


def deliver(loop, end, data):
    total, data = end.link.received + len(data), memoryview(data)
    while data:
        with suppress(BlockingIOError):
            data = data[end.far.send(data) :]
        loop.run_once(0)
    run_until(loop, lambda: end.link.closed or end.link.received == total)


def head(slice_bytes, sizes):
    count = len(sizes)
    prefix = PREFIX.pack(6, count + HAS_SIZES, slice_bytes)
    return prefix + b"slices" + bytes(8 * count) + struct.pack(f"<{count}I", *sizes)


@pytest.mark.parametrize("seed", range(42))
def test_coded_slices_survive_the_way_to_a_node_and_back(seed):
    rng, macs = Random(seed), seed % 2
    size = [1024, 4096, 32766, 32768, 100_002, 300_000, 700_006][seed % 7]
    (writer, writer_spans), (reader, reader_spans) = (random_pool(rng, size) for _ in range(2))
    count, arena = rng.randint(1, SLOTS), Region.create("test", SLOTS * size)
    sources, targets = (rng.sample(range(SLOTS), count) for _ in "ab")
    contents = ["bfloat16", "float16", "fp8"][seed % 3]
    slices = [draw_contents("random" if n == 4 else contents, size, n) for n in range(count)]
    for slot, data in zip(sources, slices, strict=True):
        for at, length, step in writer_spans:
            writer.view[at + slot * step :][:length], data = data[:length], data[length:]
    salts = array("Q", [rng.getrandbits(64) for _ in slices])
    stored = Payload(arena, [], size, array("Q"))

    def as_a_node(sizes):
        stored.extents, stored.sizes = [(0, sum(sizes))], sizes
        return stored

    extents = (pack_spans(writer_spans), sources)
    carry(rng, Payload(writer, extents, size, salts[:], True, compress=True), as_a_node, macs)
    assert [each < size for each in stored.sizes] == [n != 4 for n in range(count)]
    assert list(stored.sums) == [
        s ^ xxh3_64_intdigest(x) for s, x in zip(salts, slices, strict=True)
    ]

    damaged = rng.randrange(count)
    arena.view[sum(stored.sizes[:damaged]) + rng.choice([0, 1])] ^= 1
    reloaded = Payload(reader, (pack_spans(reader_spans), targets), size, array("Q"), True)
    carry(rng, stored, reloaded, macs)
    stored.mix_checksums()
    for n, slot in enumerate(targets):
        same = slice_in(reader, reader_spans, slot) == slices[n]
        assert same == (reloaded.sums[n] == salts[n]) == (n != damaged)
        assert same == (stored.sums[n] == salts[n])
    for region in (writer, reader, arena):
        region.close()


@pytest.mark.parametrize("closing", [False, True])
@pytest.mark.parametrize("size", [4096, 60_000, 1 << 20])
@pytest.mark.parametrize("seed", range(4))
def test_no_slot_is_touched_once_a_coded_reload_is_abandoned(rig, seed, size, closing):
    (stack, loop, _), end, count = rig, End(*rig), 4
    where, sums = [(0, count * size)], array("Q", [0] * count)
    pool = region_of(stack, draw_contents("bfloat16", count * size, seed))
    sizes, data = encode(pool.view, where, size, sums, BFLOAT16)
    end.expected.append(Payload(pool, where, size, sums, True))
    cut = Random(seed).randrange(len(data))
    deliver(loop, end, head(size, array("I", sizes)) + data[:cut])
    if closing:
        end.far.send(data[cut:-1])  # for a thread to be busy with
        end.link.close("done")
    else:
        end.link.discard_slices()
    pool.view[:] = bytes(count * size)
    if closing:
        loop.run_once(0.01)
    else:
        deliver(loop, end, data[cut:] + encode_frame(b"after"))
        run_until(loop, lambda: end.messages == [b"slices", b"after"])
    assert bytes(pool.view) == bytes(count * size)


@pytest.mark.parametrize(
    ("sizes", "cause"),
    [([0, 100], "impossible size"), ([101, 5], "impossible size"), ([50, 50], "none belong")],
)
def test_sizes_that_cannot_be_cost_the_link(rig, sizes, cause):
    (stack, loop, _), end, causes = rig, End(*rig), []
    end.on_close = causes.append
    end.expected.append(Payload(region_of(stack, bytes(200)), [(0, 200)], 100, array("Q")))
    deliver(loop, end, head(100, sizes))
    assert len(causes) == 1 and cause in causes[0]


def test_stuck_links_hold_bounded_scratch_memory_and_others_then_send_plain(rig, monkeypatch):
    monkeypatch.setattr(pumps, "SCRATCH_IDLE_S", 0.01)
    (stack, loop, _), size, count = rig, 1 << 20, 64
    pool = region_of(stack, plain := draw_contents("bfloat16", size, 0))
    assert trim_scratch()
    process, stuck = psutil.Process(), []
    before_bytes = process.memory_info().rss

    def sends_coded():
        stuck.append(end := End(*rig))
        sums = array("Q", [0] * count)
        end.link.send(b"", Payload(pool, [(0, size)] * count, size, sums, True, compress=True))
        run_until(loop, lambda: end.link.progress() > 0)
        return end.link.progress() > count * size // 4  # what is saved counts as sent

    assert [sends_coded() for _ in range(7)] == [True] * 5 + [False] * 2
    assert 200 << 20 < process.memory_info().rss - before_bytes < 270 << 20
    stuck[-1].far.setblocking(True)
    with stuck[-1].far.makefile("rb") as frame:
        assert (
            list(array("I", frame.read(PREFIX.size + 4 * count)[PREFIX.size :])) == [size] * count
        )
        assert all(frame.read(size) == plain for _ in range(count))
        assert list(array("Q", frame.read(8 * count))) == [xxh3_64_intdigest(plain)] * count
    for end in stuck:
        end.link.close("done")
    run_until(loop, lambda: process.memory_info().rss - before_bytes < 16 << 20)
