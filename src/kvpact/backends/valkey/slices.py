"""A rank's slice as two fields of a hash: its body, and its tail with a stamp and a checksum.

Slice sizes are usually powers of two. With Valkey's own header a whole slice would be just over
one, and the allocator would round it up by a quarter. So its last bytes go in a second field.
"""

import struct
import threading
from collections.abc import Sequence

from xxhash import xxh3_64, xxh3_64_intdigest

from kvpact.backends.slices import Slots
from kvpact.backends.valkey.stream import PIECE_BYTES, Stream, command
from kvpact.protocol import codes

FIELDS_A_SLICE = 2
TAIL_BYTES = 32
STAGING_LIFE_S = b"60"  # as in blocks.lua
SEND_FILE_BYTES = 32 << 10  # a span, on average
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


class SliceFields:
    """Moves one rank's slices between its slots and a stream."""

    def __init__(self, slots: Slots, rank: int) -> None:
        self._region, self._spans = slots.region, slots.spans
        self._body_bytes = max(0, slots.slice_bytes - TAIL_BYTES)
        self._tail_bytes = slots.slice_bytes - self._body_bytes + TRAILER.size
        self._body, self._tail = cut(slots.spans, self._body_bytes)
        long_spans = slots.slice_bytes >= SEND_FILE_BYTES * len(slots.spans)
        self._from_file = long_spans and slots.region.sendable
        body, tail = b"$3\r\nb%02d\r\n" % rank, b"$3\r\nt%02d\r\n" % rank
        self._fetch = b"*4\r\n$5\r\nHMGET\r\n$%d\r\n%b\r\n" + body + tail
        self._set = b"*6\r\n$4\r\nHSET\r\n$%d\r\n%b\r\n" + body + b"$%d\r\n" % self._body_bytes
        self._set_tail = b"\r\n%b$%d\r\n" % (tail, self._tail_bytes)

    def write(self, stream: Stream, key: bytes, slot: int, stamp: int, salt: int) -> None:
        """Leads to two replies."""
        trailer = TRAILER.pack(stamp, salt ^ self._checksum(slot))
        # In the packet that ends the slice, since the sender may die before it calls the library.
        expire = command(b"EXPIRE", key, STAGING_LIFE_S, b"NX")
        stream.send([self._set % (len(key), key)])
        if self._from_file:
            extents = [(at + slot * step, length) for at, length, step in self._body]
            stream.send_file(self._region.fd, extents)
        else:
            stream.send(self._views(self._body, slot))
        stream.send([self._set_tail, *self._views(self._tail, slot), trailer, b"\r\n", expire])

    def fetch(self, key: bytes) -> bytes:
        """The command whose reply `read` takes."""
        return self._fetch % (len(key), key)

    def read(self, stream: Stream, loan: Loan, slot: int, stamp: int, salt: int) -> int:
        """HIT if the slot now holds the slice of the write with this stamp, or why not."""
        stream.number(b"*")
        if (length := stream.number(b"$")) != self._body_bytes:
            stream.skip_string(length)
            stream.skip_reply()
            return codes.ABSENT if length < 0 else codes.CHECKSUM
        state = xxh3_64()
        _fill(self._views(self._body, slot), stream, loan, state)
        stream.read(2)
        if (length := stream.number(b"$")) != self._tail_bytes:
            stream.skip_string(length)
            return codes.CHECKSUM
        _fill(self._views(self._tail, slot), stream, loan, state)
        found_stamp, checksum = TRAILER.unpack_from(stream.read(TRAILER.size + 2))
        if checksum ^ state.intdigest() != salt ^ stamp ^ found_stamp:
            return codes.CHECKSUM
        if loan.has_ended:
            return codes.CANCELLED
        return codes.HIT if found_stamp == stamp else codes.RIVAL_WRITE

    def _views(self, spans: Sequence[Span], slot: int) -> list[memoryview]:
        memory = self._region.view
        return [memory[at + slot * step : at + slot * step + size] for at, size, step in spans]

    def _checksum(self, slot: int) -> int:
        views = self._views(self._spans, slot)
        if len(views) == 1:
            return xxh3_64_intdigest(views[0])
        state = xxh3_64()
        for view in views:
            state.update(view)
        return state.intdigest()


def _fill(views: list[memoryview], stream: Stream, loan: Loan, checksum: xxh3_64) -> None:
    """By way of a buffer, so that no wait for the server holds a slot."""
    for view in views:
        for at in range(0, len(view), PIECE_BYTES):
            target = view[at : at + PIECE_BYTES]
            piece = stream.read_piece(len(target))
            checksum.update(piece)
            loan.copy(piece, target)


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
