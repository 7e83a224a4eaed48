"""Slices cross a link whole, with the checksums that stored data has, however TCP cuts them."""

import socket
import time
from array import array
from contextlib import ExitStack, suppress
from random import Random

import pytest
from carrying import SLOTS, End, carry, random_pool, slice_in
from raw import PREFIX, encode_frame
from xxhash import xxh3_64_intdigest

from kvpact.memory import Region
from kvpact.net._pump import gather, mix_checksums, scatter
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.transfer import DISCARD, Payload, Regions, pack_spans


@pytest.mark.parametrize("macs", [False, True])
@pytest.mark.parametrize("seed", range(30))
def test_slices_and_sums_survive_the_way_to_a_node_and_back(seed, macs):
    rng = Random(seed)
    size = [1, 239, 4096, 32767, 32768, 100_001, 300_000, 700_003][seed % 8]
    (writer, writer_spans), (reader, reader_spans) = (random_pool(rng, size) for _ in range(2))
    count, arena = rng.randint(1, SLOTS), Region.create("test", SLOTS * size)
    sources, targets = (
        sorted(rng.sample(range(SLOTS), count))[:: rng.choice([1, -1])] for _ in "ab"
    )
    slices = [slice_in(writer, writer_spans, slot) for slot in sources]
    salts = [rng.getrandbits(64) for _ in slices]

    stored = Payload(arena, [(i * size, size) for i in range(count)], size, array("Q"))
    extents = (pack_spans(writer_spans), sources)
    carry(rng, Payload(writer, extents, size, array("Q", salts), True), stored, macs)
    assert arena.view[: count * size] == b"".join(slices)
    assert list(stored.sums) == [
        s ^ xxh3_64_intdigest(x) for s, x in zip(salts, slices, strict=True)
    ]

    damaged = rng.randrange(count)
    arena.view[damaged * size + rng.randrange(size)] ^= 1
    reloaded = Payload(reader, (pack_spans(reader_spans), targets), size, array("Q"), True)
    carry(rng, stored, reloaded, macs)
    for i, slot in enumerate(targets):
        same = slice_in(reader, reader_spans, slot) == slices[i]
        assert same == (reloaded.sums[i] == salts[i]) == (i != damaged)
    for region in (writer, reader, arena):
        region.close()


@pytest.mark.parametrize("size", [1, 4096, 32768, 300_001])
@pytest.mark.parametrize("ranks", [1, 3, 8])
def test_several_pools_take_turns_in_one_frame(ranks, size):
    rng, count = Random(ranks + size), 4
    arena = Region.create("test", count * ranks * size)

    def random_payload():
        pools = [(*random_pool(rng, size), rng.sample(range(SLOTS), count)) for _ in range(ranks)]
        regions = Regions([region for region, _, _ in pools])
        extents = tuple((pack_spans(spans), slots) for _, spans, slots in pools)
        return pools, Payload(regions, extents, size, array("Q", [0] * count * ranks), True)

    def slices_in(pools):
        return [slice_in(*pool, slots[n]) for n in range(count) for *pool, slots in pools]

    (writers, offloaded), (readers, reloaded) = random_payload(), random_payload()
    carry(rng, offloaded, stored := Payload(arena, [(0, len(arena.view))], size, array("Q")))
    assert bytes(arena.view) == b"".join(slices_in(writers))
    assert list(stored.sums) == list(map(xxh3_64_intdigest, slices_in(writers)))
    carry(rng, stored, reloaded)
    assert slices_in(readers) == slices_in(writers) and not any(reloaded.sums)
    for region, *_ in (*writers, *readers, [arena]):
        region.close()


@pytest.mark.parametrize("slots", [([0],), ([0], [1]), ([0], [0, 0]), ([0], [0], [0])])
def test_each_of_several_memories_keeps_its_own_bounds(slots):
    memories = memoryview(bytes(100)), memoryview(bytes(4))
    with pytest.raises(ValueError):
        gather(memories, tuple((pack_spans([(0, 4, 4)]), each) for each in slots), 4)


def test_a_discarded_slice_touches_no_memory():
    rng, size = Random(0), 400_000
    (writer, spans), arena = random_pool(rng, size), Region.create("test", 2 * size)
    stored = Payload(arena, [(DISCARD, size), (0, size), (DISCARD, size)], size, array("Q"))
    carry(
        rng, Payload(writer, (pack_spans(spans), range(3)), size, array("Q", [0] * 3), True), stored
    )
    assert arena.view == slice_in(writer, spans, 1) + bytes(size)
    assert stored.sums[1] == xxh3_64_intdigest(slice_in(writer, spans, 1))
    writer.close(), arena.close()


@pytest.mark.parametrize(
    "extents",
    [
        [(97, 4)],
        [(0, -1), (0, 5)],
        [(2**63 - 1, 4)],
        [(0, 3)],
        (pack_spans([(0, 4, 4)]), [25]),
        (pack_spans([(0, 4, 4)]), [-1]),
        (pack_spans([(0, 4, 2**62)]), [4]),
    ],
)
def test_the_native_code_stays_inside_the_memory_that_it_is_given(extents):
    memory = memoryview(bytearray(100))
    for call in (
        lambda: gather(memory, extents, 4),
        lambda: scatter(memory, extents, b"abcd"),
        lambda: mix_checksums(memory, extents, 4, array("Q", [0])),
    ):
        with pytest.raises(ValueError):
            call()
    assert memory == bytes(100)


def test_small_slices_are_copied_before_send_returns_even_if_nobody_reads():
    rng, size, frames = Random(0), 30_000, 60
    with ExitStack() as stack:
        stack.callback((loop := Loop()).close)
        stack.callback((pump := Pump(loop, 2)).close)
        stack.callback((pool := Region.create("test", SLOTS * size)).close)
        sender, expected = End(stack, loop, pump), b""
        for _ in range(frames):
            pool.view[:] = data = rng.randbytes(SLOTS * size)
            sender.link.send(b"", Payload(pool, [(0, len(data))], size, array("Q", [0] * SLOTS)))
            expected += PREFIX.pack(0, SLOTS, size) + bytes(8 * SLOTS) + data
        assert sender.link.queued_bytes
        sender.far.settimeout(20)
        assert sender.far.makefile("rb").read(len(expected)) == expected


@pytest.mark.parametrize("slice_bytes", [100, 20_000, 40_000, 1 << 20])
@pytest.mark.parametrize("seed", range(8))
def test_slices_that_are_discarded_half_way_touch_no_slot_and_cost_no_frame(seed, slice_bytes):
    """The largest are received by a worker, which may be in the middle of them, or just done."""
    rng, size = Random(seed), 4 * slice_bytes
    region, spans = random_pool(rng, slice_bytes)
    data = PREFIX.pack(6, 4, slice_bytes) + b"slices" + bytes(32) + rng.randbytes(size)
    cut = len(data) - rng.choice([size, 1, rng.randint(1, size), rng.randint(1, size)])
    with ExitStack() as stack:
        stack.callback((loop := Loop()).close)
        stack.callback((pump := Pump(loop, 2)).close)
        end = End(stack, loop, pump)
        for slots in ([0, 1, 2, 3], [5, 4, 3, 2]):
            end.expected.append(
                Payload(region, (pack_spans(spans), slots), slice_bytes, None, True)
            )

        def send(data, until):
            deadline_s = time.monotonic() + 20
            while data or not until():
                with suppress(BlockingIOError):
                    data = data[end.far.send(data) :]
                if data or not until():
                    loop.run_once(0.001)
                assert time.monotonic() < deadline_s

        send(data[:cut], until=lambda: len(end.expected) == 1)
        if seed % 2:  # the rest is in the kernel by then
            cut += end.far.send(data[cut : cut + 1000])
            time.sleep(0.01)
        end.link.discard_slices()
        region.view[:] = mine = rng.randbytes(SLOTS * slice_bytes)
        send(data[cut:] + encode_frame(b"after"), until=lambda: len(end.messages) == 2)
        assert end.messages == [b"slices", b"after"] and region.view == mine
        end.link.discard_slices()  # with none on their way
        send(data, until=lambda: len(end.messages) == 3)
        assert b"".join(slice_in(region, spans, slot) for slot in (5, 4, 3, 2)) == data[-size:]
        assert end.link.received == 2 * len(data) + len(encode_frame(b"after"))


@pytest.fixture
def wired():
    with ExitStack() as stack:
        stack.callback((loop := Loop()).close)
        stack.callback((pump := Pump(loop, 2)).close)
        yield loop, End(stack, loop, pump)


@pytest.mark.parametrize("seed", range(10))
def test_messages_keep_their_order_and_bytes_however_they_are_cut(wired, seed):
    (loop, end), rng = wired, Random(seed)
    end.link.max_message = 1 << 20
    sizes = [rng.choice([0, 1, 50, 8180, 130_000, 1 << 20]) for _ in range(40)]
    messages, held = [rng.randbytes(size) for size in sizes], b""
    for message in messages:  # more than the socket takes, so some wait for a worker
        end.link.send(message)
        if rng.random() < 0.3:
            loop.flush()
    loop.flush()
    while len(end.messages) < len(messages):
        with suppress(BlockingIOError):
            held = held or end.far.recv(rng.choice([1, 5, 12, 8192, 500_000]))
            held = held[end.far.send(held) :]
        loop.run_once(0)
    assert end.messages == messages and not end.link.receiving
    assert end.link.received == end.link.written == sum(sizes) + PREFIX.size * len(sizes)


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (PREFIX.pack(101, 0, 0), "protocol error: oversized frame"),
        (PREFIX.pack(0, 1025, 1), "protocol error: oversized frame"),
        (PREFIX.pack(2**32 - 1, 2**32 - 1, 2**32 - 1), "protocol error: oversized frame"),
        (PREFIX.pack(0, 1, 2**32 - 1) + bytes(8), "protocol error: slices where none belong"),
        (PREFIX.pack(5, 0, 0) + b"cut", "connection closed"),
    ],
)
def test_a_bad_frame_closes_its_link_once_and_says_why(wired, data, cause):
    (loop, end), causes = wired, []
    end.on_frame, end.on_close = lambda *_: None, causes.append
    end.far.send(data)
    end.far.shutdown(socket.SHUT_WR)
    while not end.link.closed:
        loop.run_once(1)
    end.link.send(b"too late")
    loop.flush()
    assert causes == [cause]


def test_a_handlers_own_bug_is_not_taken_for_the_other_sides(wired):
    loop, end = wired
    end.on_frame = lambda *_: 1 / 0
    end.far.send(encode_frame(b"any"))
    with pytest.raises(ZeroDivisionError):
        loop.run_once(5)
