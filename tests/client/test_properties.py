"""Seeded checks of the scheduler side's bookkeeping against plain models."""

import os
import sys
from array import array
from collections import Counter, deque
from itertools import pairwise
from random import Random

import numpy
import pytest

from kvpact import HostPool, Namespace, Span, derive_key
from kvpact.client.arguments import checked_keys, checked_slots, placed_keys
from kvpact.client.slots import SlotClaims
from kvpact.ipc.ring import Ring
from kvpact.keys.chains import PIECE
from kvpact.keys.forms import ORIGIN_BYTES, hash_of, inexact, place_of, stamp_of
from kvpact.linux import memfd_create
from kvpact.sizes import format_size, parse_size


@pytest.mark.parametrize("seed", range(20))
def test_a_ring_gives_back_what_was_written_in_order(seed):
    rng, ring = Random(seed), Ring(memoryview(bytearray(257)))
    written = read = 0
    waiting = deque()
    for _ in range(500):
        record = rng.randbytes(rng.randint(1, 90))
        if rng.random() < 0.55 and (end := ring.write(written, record, read)):
            written = end
            waiting.append(record)
        elif waiting:
            record, read = ring.read(read)
            assert record == waiting.popleft()
        assert ring.end(read) == written


def test_a_half_written_record_is_not_read():
    whole = bytearray(64)
    end = Ring(memoryview(whole)).write(0, b"x" * 30, 0)
    for count in range(end):
        assert Ring(memoryview(whole[:count] + bytes(64 - count))).read(0) is None


@pytest.mark.parametrize("seed", range(20))
def test_slots_are_in_use_exactly_while_an_operation_has_them(seed):
    rng, claims, operations = Random(seed), SlotClaims(8), []
    for _ in range(300):
        if operations and rng.random() < 0.4:
            claims.release(*operations.pop(rng.randrange(len(operations))))
        slots, reload = (
            bytes(array("I", rng.choices(range(8), k=rng.randint(1, 3)))),
            rng.random() < 0.3,
        )
        wanted = set(array("I", slots))
        clash = any(set(array("I", s)) & wanted and (r or reload) for s, r in operations)
        if clash or (reload and 4 * len(wanted) < len(slots)):
            with pytest.raises(ValueError):
                claims.take(slots, reload)
        else:
            claims.take(slots, reload)
            operations.append((slots, reload))


def test_wrap_accepts_exactly_the_layouts_whose_slots_share_no_byte():
    rng, file = Random(1), memfd_create("layouts")
    os.ftruncate(file, 40)
    for _ in range(3000):
        slots = rng.randint(1, 4)
        spans = [Span(rng.randrange(20), rng.randint(1, 3), rng.choice((3, 6, 7))) for _ in "kv"]
        used = Counter(o + i * s + b for o, n, s in spans for i in range(slots) for b in range(n))
        if max(used) < 40 and max(used.values()) == 1:
            HostPool.wrap(file, slots, spans).close()
        else:
            with pytest.raises(ValueError):
                HostPool.wrap(file, slots, spans)
    os.close(file)


def test_derived_keys_differ_however_the_parts_are_split():
    parts = [
        (b"ab", "c"),
        (b"a", "bc"),
        (b"a", b"bc"),
        (b"abc",),
        (b"abc", ""),
        (b"a", 1),
        (b"a", "1"),
    ]
    assert len({derive_key(*p) for p in parts}) == len(parts)


def test_an_unresolved_dtype_is_refused():
    with pytest.raises(ValueError, match="unresolved"):
        Namespace("model", " Auto")


def test_sizes():
    texts = ["4096", "4GiB", " 1.5 mb ", "64k", "10B"]
    assert [parse_size(text) for text in texts] == [4096, 4 << 30, 1_500_000, 65536, 10]
    for text in ["", "0", "-1", "1.5", "4 GiBs", "1e9", "9" * 5000]:
        with pytest.raises(ValueError, match="not a size"):
            parse_size(text)


@pytest.mark.parametrize("seed", range(10))
def test_keys_and_slots_are_packed_whatever_their_type(seed):
    rng = Random(seed)
    keys = [rng.randbytes(rng.choice((1, 7, 64))) for _ in range(rng.choice((1, 5, 4096)))]
    slots = [rng.randrange(70_000) for _ in keys]
    kind, numbers = rng.choice((bytes, bytearray, memoryview)), rng.choice((int, numpy.int64))
    lengths, joined = bytes(map(len, keys)), b"".join(keys)
    assert checked_keys(map(kind, keys)) == (tuple(keys), lengths, joined, b"", None, b"", b"", 0)
    cuts = sorted({0, len(keys), *rng.choices(range(len(keys)), k=3)})
    runs = [(rng.getrandbits(32), end - start) for start, end in pairwise(cuts)]
    generation = rng.randbytes(ORIGIN_BYTES)
    placed = placed_keys(generation, runs, tuple(keys))
    packed_runs = b"".join(PIECE.pack(*run) for run in runs)
    assert checked_keys(map(kind, placed)) == (
        tuple(placed),
        lengths,
        joined,
        packed_runs,
        generation,
        b"",
        b"",
        len(keys),
    )
    stamps, cut = rng.randbytes(8 * len(keys)), rng.randrange(len(keys))
    exact = placed_keys(generation, runs, tuple(keys), stamps)
    mixed = checked_keys(map(kind, [*placed[:cut], *exact[cut:]]))
    assert (mixed.lengths, mixed.joined, mixed.origin) == (lengths, joined, generation)
    assert mixed.wanted == bytes(8 * cut) + stamps[8 * cut :]
    assert array("Q", map(stamp_of, exact)).tobytes() == stamps
    assert tuple(map(inexact, exact)) == placed
    places = [place for place, count in PIECE.iter_unpack(mixed.pieces) for _ in range(count)]
    assert places == [place for place, count in runs for _ in range(count)]
    assert list(map(place_of, exact)) == places
    assert list(map(hash_of, placed)) == list(map(hash_of, exact)) == keys
    with pytest.raises(ValueError, match="not both"):
        checked_keys([*placed[:5], b"plain"])
    expected = (tuple(slots), array("I", slots).tobytes())
    assert checked_slots(map(numbers, slots), len(keys), 70_000) == expected
    for outside in (-1, 70_000, 2**32, 2**70):
        with pytest.raises(ValueError, match="outside this pool"):
            checked_slots([*slots[1:], outside], len(keys), 70_000)


@pytest.mark.parametrize("placed", [False, True])
def test_keys_that_are_not_bytes_are_copied_at_the_call(placed):
    keys = (b"a", b"bcd", b"e" * 64)
    keys = placed_keys(bytes(ORIGIN_BYTES), [(1, 3)], keys) if placed else keys
    spread = bytearray(2 * len(keys[2]))
    spread[::2] = keys[2]
    given = [keys[0], bytearray(keys[1]), memoryview(spread)[::2]]
    checked = checked_keys(given)
    given[1][:], spread[-2] = b"other", 0
    assert checked[1:] == checked_keys(keys)[1:]
    assert [checked.keys[at] for at in range(-3, 3)] == [*keys, *keys]
    for bad in (b"", b"x" * 65, b"x" * 129, b"x" * 300):
        for kind in (bytearray, memoryview):
            with pytest.raises(ValueError, match="1 to 64 bytes"):
                checked_keys([keys[0], kind(bad)])


@pytest.mark.parametrize("kind", [bytearray, memoryview])
def test_a_submit_makes_no_object_for_each_key_that_is_not_bytes(kind):
    keys = [kind(b"%064d" % number) for number in range(4096)]
    before = sys.getallocatedblocks()
    checked = checked_keys(keys)
    assert sys.getallocatedblocks() - before < 100
    assert len(checked.keys) == len(keys)


def test_a_size_that_rounds_up_to_the_next_unit_is_shown_in_it():
    """As the nodes' parts of a quota do, when they are added up."""
    counts = [1023, 1023 << 10, (1 << 20) // 6 * 6, (1 << 40) - 1]
    assert list(map(format_size, counts)) == ["1023 B", "1023.0 KiB", "1.0 MiB", "1.0 TiB"]
