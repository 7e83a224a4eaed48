"""A rank's slice as two fields of a hash: its body, and its tail with a stamp and a checksum.

Slice sizes are usually powers of two. With Valkey's own header a whole slice would be just over
one, and the allocator would round it up by a quarter. So its last bytes go in a second field.
"""

import struct
import threading
from array import array
from collections.abc import Sequence
from typing import NamedTuple

from kvpact.backends.slices import Pools, Slices
from kvpact.backends.valkey.stream import PIECE_BYTES, Buffer, Stream, command
from kvpact.memory import Region
from kvpact.protocol import codes

FIELDS_A_SLICE = 2
TAIL_BYTES = 32
STAGING_LIFE_S = b"60"  # as in blocks.lua
SEND_FILE_BYTES = 256 << 10  # a span, on average
MAX_COMMAND_BYTES = 64 << 20  # of several slices; Valkey closes a connection at 1 GiB
TRAILER = struct.Struct("<QQ")  # the stamp and the checksum

Span = tuple[int, int, int]


class Loan:
    """A job's right to write to its slots, which the loop's thread can end at any moment."""

    def __init__(self) -> None:
        self.has_ended = False
        self._lock = threading.Lock()

    def end(self) -> None:
        self.has_ended = True
        with self._lock:
            pass

    def copy(self, source: memoryview, target: memoryview) -> None:
        with self._lock:
            if not self.has_ended:
                target[:] = source


class _Rank(NamedTuple):
    region: Region
    body: list[Span]
    tail: list[Span]
    body_head: bytes  # what comes before it in an HSET
    tail_head: bytes
    is_lent: bool  # the kernel sends the body from the pool's file


class SliceFields:
    """Moves some ranks' slices of a block between their slots and a stream, in one command.

    All of an executor's links share the GIL, and each call that gives it up may cost a switch of
    threads. So a block's slices share their system calls, and one call takes their checksums."""

    def __init__(self, pools: Pools) -> None:
        size, ranks = pools.part.slice_bytes, pools.part.ranks
        self.count, self._pools = len(ranks), pools
        self._body_bytes = max(0, size - TAIL_BYTES)
        self._tail_bytes = size - self._body_bytes + TRAILER.size
        self._ranks: list[_Rank] = []
        self._fetch = b"*%d\r\n$5\r\nHMGET\r\n$%%d\r\n%%b\r\n" % (2 + FIELDS_A_SLICE * len(ranks))
        self._set = b"*%d\r\n$4\r\nHSET\r\n$%%d\r\n%%b" % (2 + 2 * FIELDS_A_SLICE * len(ranks))
        for pool, rank in zip(pools.each, ranks, strict=True):
            body, tail = b"$3\r\nb%02d\r\n" % rank, b"$3\r\nt%02d\r\n" % rank
            self._fetch += body + tail
            heads = [
                b"\r\n%b$%d\r\n" % x for x in ((body, self._body_bytes), (tail, self._tail_bytes))
            ]
            is_lent = size >= SEND_FILE_BYTES * len(pool.spans) and pool.region.sendable
            self._ranks.append(
                _Rank(pool.region, *cut(pool.spans, self._body_bytes), heads[0], heads[1], is_lent)
            )

    def write(
        self, stream: Stream, key: bytes, slots: Sequence[int], stamp: int, salts: "array[int]"
    ) -> None:
        """Leads to two replies."""
        buffers: list[Buffer] = [self._set % (len(key), key)]
        for rank, slot, checksum in zip(self._ranks, slots, self._sums(slots, salts), strict=True):
            buffers.append(rank.body_head)
            if rank.is_lent:
                stream.send(buffers)
                extents = [(at + slot * step, length) for at, length, step in rank.body]
                stream.send_file(rank.region.fd, extents)
                buffers = []
            else:
                buffers += _views(rank.region, rank.body, slot)
            buffers += rank.tail_head, *_views(rank.region, rank.tail, slot)
            buffers.append(TRAILER.pack(stamp, checksum))
        # In the packet that ends the slices, since the sender may die before it calls the library.
        stream.send([*buffers, b"\r\n" + command(b"EXPIRE", key, STAGING_LIFE_S, b"NX")])

    def fetch(self, key: bytes) -> bytes:
        """The command whose reply `read` takes."""
        return self._fetch % (len(key), key)

    def read(
        self, stream: Stream, loan: Loan, slots: Sequence[int], stamp: int, salts: "array[int]"
    ) -> int:
        """HIT if the slots now hold the slices of the write with this stamp, or why not."""
        stream.number(b"*")
        code, stamps = codes.HIT, {stamp}
        for at, (rank, slot) in enumerate(zip(self._ranks, slots, strict=True)):
            if isinstance(trailer := self._read_slice(stream, loan, rank, slot), int):
                code = max(code, trailer)
            else:
                found_stamp, checksum = TRAILER.unpack_from(trailer)
                salts[at] ^= checksum ^ stamp ^ found_stamp
                stamps.add(found_stamp)
        if code != codes.HIT:
            return code
        is_damaged = any(self._sums(slots, salts))
        if loan.has_ended:  # so the slots may hold anything
            return codes.CANCELLED
        return codes.CHECKSUM if is_damaged else codes.RIVAL_WRITE if len(stamps) > 1 else code

    def _read_slice(self, stream: Stream, loan: Loan, rank: _Rank, slot: int) -> bytes | int:
        """Its trailer, or why it has none."""
        if (length := stream.number(b"$")) != self._body_bytes:
            stream.skip_string(length)
            stream.skip_reply()
            return codes.ABSENT if length < 0 else codes.CHECKSUM
        _fill(_views(rank.region, rank.body, slot), stream, loan)
        stream.read(2)
        if (length := stream.number(b"$")) != self._tail_bytes:
            stream.skip_string(length)
            return codes.CHECKSUM
        _fill(_views(rank.region, rank.tail, slot), stream, loan)
        return stream.read(TRAILER.size + 2)

    def _sums(self, slots: Sequence[int], salts: "array[int]") -> "array[int]":
        """The salts, with each slot's checksum mixed in."""
        Slices(self._pools, [[slot] for slot in slots]).payload([0], salts).mix_checksums()
        return salts


def fields_of(pools: Pools) -> Sequence[SliceFields]:
    if pools.block_bytes <= MAX_COMMAND_BYTES:
        return [SliceFields(pools)]
    return [SliceFields(pools.section(at, at + 1)) for at in range(len(pools.each))]


def _views(region: Region, spans: Sequence[Span], slot: int) -> list[memoryview]:
    memory = region.view
    return [memory[at + slot * step : at + slot * step + size] for at, size, step in spans]


def _fill(views: list[memoryview], stream: Stream, loan: Loan) -> None:
    """By way of a buffer, so that no wait for the server holds a slot."""
    for view in views:
        for at in range(0, len(view), PIECE_BYTES):
            target = view[at : at + PIECE_BYTES]
            loan.copy(stream.read_piece(len(target)), target)


def cut(spans: Sequence[Span], count: int) -> tuple[list[Span], list[Span]]:
    """The spans of a slice's first `count` bytes, and those of the rest."""
    front, back = [], []
    for at, length, step in spans:
        taken = min(length, count)
        count -= taken
        if taken:
            front.append((at, taken, step))
        if taken < length:
            back.append((at + taken, length - taken, step))
    return front, back
