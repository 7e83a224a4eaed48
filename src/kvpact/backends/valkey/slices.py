"""A rank's slice as two fields of a hash: its body, and its tail with a stamp and a checksum.
With a secret, a third field has its tag.

Slice sizes are usually powers of two. With Valkey's own header a whole slice would be just over
one, and the allocator would round it up by a quarter. So its last bytes go in a second field.
"""

import struct
import threading
from array import array
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

from kvpact.backends.protection import judge_decrypted
from kvpact.backends.slices import Pools, Slices, Span, cut
from kvpact.backends.valkey.stream import PIECE_BYTES, Buffer, Stream, command
from kvpact.backends.valkey.tags import TAG_BYTES, Demands, Tags
from kvpact.memory import Region
from kvpact.net._pump import decrypt, encrypt
from kvpact.net.transfer import Binding, Decrypted, SomeSlots
from kvpact.protocol import codes
from kvpact.sizes import ALL_PLAIN, ENCRYPTION_BYTES

TAIL_BYTES = 32
STAGING_LIFE_S = b"60"  # as in blocks.lua
SEND_FILE_BYTES = 256 << 10  # a span, on average
MAX_COMMAND_BYTES = 64 << 20  # of several slices; Valkey closes a connection at 1 GiB
TRAILER = struct.Struct("<QQ")  # the stamp and the checksum
LABEL = struct.Struct("<16sQB")  # what a tag is for: a block, a stamp and a shard

T = TypeVar("T")


class Loan:
    """A job's right to write to its slots, which the loop's thread can end at any moment."""

    def __init__(self) -> None:
        self.has_ended = False
        self.lock = threading.Lock()  # is held for a write, once `has_ended` is seen to be false

    def end(self) -> None:
        self.has_ended = True
        with self.lock:
            pass

    def copy(self, source: memoryview, target: memoryview) -> None:
        with self.lock:
            if not self.has_ended:
                target[:] = source


class _Rank(NamedTuple):
    region: Region
    body: list[Span]
    tail: list[Span]
    body_head: bytes  # what comes before it in an HSET
    tail_head: bytes
    tag_head: bytes
    is_lent: bool  # the kernel sends the body from the pool's file


class SliceFields:
    """Moves some ranks' slices of a block between their slots and a stream, in one command.

    All of an executor's links share the GIL, and each call that gives it up may cost a switch of
    threads. So a block's slices share their system calls, and one call takes their checksums."""

    _most_in_tail = TAIL_BYTES

    def __init__(self, pools: Pools, tags: Tags | None = None) -> None:
        size, ranks = pools.part.slice_bytes, pools.part.ranks
        self.count, self._pools, self._tags = len(ranks), pools, tags
        self.fields_a_slice = 3 if tags else 2
        self._body_bytes = max(0, size - self._most_in_tail)
        self._tail_bytes = size - self._body_bytes + TRAILER.size
        self._ranks: list[_Rank] = []
        fields = self.fields_a_slice * len(ranks)
        self._fetch = b"*%d\r\n$5\r\nHMGET\r\n$%%d\r\n%%b\r\n" % (2 + fields)
        self._set = b"*%d\r\n$4\r\nHSET\r\n$%%d\r\n%%b" % (2 + 2 * fields)
        lengths = self._body_bytes, self._tail_bytes, TAG_BYTES
        for pool, rank in zip(pools.each, ranks, strict=True):
            names = [b"$3\r\n%c%02d\r\n" % (letter, rank) for letter in b"bta"]
            self._fetch += b"".join(names[: self.fields_a_slice])
            body, tail, tag = (b"\r\n%b$%d\r\n" % each for each in zip(names, lengths, strict=True))
            is_lent = size >= SEND_FILE_BYTES * len(pool.spans) and pool.region.sendable
            self._ranks.append(
                _Rank(pool.region, *cut(pool.spans, self._body_bytes), body, tail, tag, is_lent)
            )

    def write(
        self,
        stream: Stream,
        key: bytes,
        block: bytes,
        slots: Sequence[int],
        stamp: int,
        salts: "array[int]",
    ) -> None:
        """Leads to two replies."""
        stream.send([self._set % (len(key), key)])
        self._write_fields(stream, block, slots, stamp, salts)
        # In the packet that ends the slices, since the sender may die before it calls the library.
        stream.send([b"\r\n" + command(b"EXPIRE", key, STAGING_LIFE_S, b"NX")])

    def _write_fields(
        self, stream: Stream, block: bytes, slots: Sequence[int], stamp: int, salts: "array[int]"
    ) -> None:
        buffers: list[Buffer] = []
        for at, checksum in enumerate(self._sums(slots, salts)):
            rank, slot = self._ranks[at], slots[at]
            buffers.append(rank.body_head)
            if rank.is_lent and stream.sends_files:
                stream.send(buffers)
                extents = [(start + slot * step, length) for start, length, step in rank.body]
                stream.send_file(rank.region.fd, extents)
                buffers = []
            else:
                buffers += _views(rank.region, rank.body, slot)
            buffers += rank.tail_head, *_views(rank.region, rank.tail, slot)
            buffers.append(TRAILER.pack(stamp, checksum))
            if self._tags:
                label = LABEL.pack(block, stamp, self._pools.part.ranks[at])
                buffers += rank.tag_head, self._tags.make(self._pools.each[at], slot, label)
        stream.send(buffers)

    def fetch(self, key: bytes) -> bytes:
        """The command whose reply `read` takes."""
        return self._fetch % (len(key), key)

    def read(
        self,
        stream: Stream,
        loan: Loan,
        block: bytes,
        slots: Sequence[int],
        stamp: int,
        salts: "array[int]",
    ) -> int:
        """HIT if the slots now hold the slices of the write with this stamp, or why not."""
        stream.number(b"*")
        code, stamps, is_forged = codes.HIT, {stamp}, False
        for at, (rank, slot) in enumerate(zip(self._ranks, slots, strict=True)):
            targets = _views(rank.region, rank.body, slot), _views(rank.region, rank.tail, slot)
            trailer = self._read_slice(stream, partial(_fill, stream, loan), *targets)
            tag = _read_tag(stream) if self._tags else b""
            if isinstance(trailer, int):
                code = max(code, trailer)
                continue
            found_stamp, checksum = TRAILER.unpack_from(trailer)
            salts[at] ^= checksum ^ stamp ^ found_stamp
            stamps.add(found_stamp)
            if self._tags:
                label = LABEL.pack(block, found_stamp, self._pools.part.ranks[at])
                is_forged |= not self._tags.passes(tag, self._pools.each[at], slot, label)
        if code != codes.HIT:
            return code
        is_damaged = is_forged or any(self._sums(slots, salts))
        if loan.has_ended:  # so the slots may hold anything
            return codes.CANCELLED
        return codes.CHECKSUM if is_damaged else codes.RIVAL_WRITE if len(stamps) > 1 else code

    def _read_slice(
        self, stream: Stream, fill: Callable[[T], None], body: T, tail: T
    ) -> bytes | int:
        """Its trailer, or why it has none."""
        if (length := stream.number(b"$")) != self._body_bytes:
            stream.skip_string(length)
            stream.skip_reply()
            return codes.ABSENT if length < 0 else codes.CHECKSUM
        fill(body)
        stream.read(2)
        if (length := stream.number(b"$")) != self._tail_bytes:
            stream.skip_string(length)
            return codes.CHECKSUM
        fill(tail)
        return stream.read(TRAILER.size + 2)

    def _sums(self, slots: Sequence[int], salts: "array[int]") -> "array[int]":
        """The salts, with each slot's checksum mixed in."""
        Slices(self._pools, [[slot] for slot in slots]).payload([0], salts).mix_checksums()
        return salts


class EncryptedFields(SliceFields):
    """Such slices carry their own tags."""

    _most_in_tail = TAIL_BYTES + ENCRYPTION_BYTES

    def _write_fields(
        self, stream: Stream, block: bytes, slots: Sequence[int], stamp: int, salts: "array[int]"
    ) -> None:
        for at, rank in enumerate(self._ranks):
            sums, binding = salts[at : at + 1], self._binding(at, block, stamp)
            data = memoryview(encrypt(*self._plain(at, slots[at]), sums, 0, binding)[1])
            body, tail = data[: self._body_bytes], data[self._body_bytes :]
            stream.send([rank.body_head, body, rank.tail_head, tail, TRAILER.pack(stamp, sums[0])])

    def read(
        self,
        stream: Stream,
        loan: Loan,
        block: bytes,
        slots: Sequence[int],
        stamp: int,
        salts: "array[int]",
    ) -> int:
        stream.number(b"*")
        return max([self._decrypt(stream, loan, block, stamp, *each) for each in enumerate(slots)])

    def _decrypt(
        self, stream: Stream, loan: Loan, block: bytes, stamp: int, at: int, slot: int
    ) -> int:
        data, outcome = stream.room(self._pools.part.slice_bytes), array("Q", [Decrypted.DAMAGED])
        body, tail = data[: self._body_bytes], data[self._body_bytes :]
        if isinstance(trailer := self._read_slice(stream, stream.read_into, body, tail), int):
            return trailer
        binding = self._binding(at, block, found_stamp := TRAILER.unpack_from(trailer)[0])
        with loan.lock:
            if loan.has_ended:
                return codes.CANCELLED
            decrypt(*self._plain(at, slot), outcome, ALL_PLAIN, data, binding)
        (code,) = judge_decrypted(outcome)
        return codes.RIVAL_WRITE if code == codes.HIT and found_stamp != stamp else code

    def _plain(self, at: int, slot: int) -> tuple[memoryview, SomeSlots, int]:
        pool = self._pools.each[at]
        return pool.region.view, (pool.packed_spans, [slot]), pool.slice_bytes

    def _binding(self, at: int, block: bytes, stamp: int) -> Binding:
        binding = self._pools.section(at, at + 1).binding(block, [stamp])
        assert binding
        return binding


def fields_of(demands: Demands, pools: Pools) -> Sequence[SliceFields]:
    keyring, secret = pools.protection.keyring, pools.protection.secret
    sections = [pools]
    if pools.block_bytes > MAX_COMMAND_BYTES:
        sections = [pools.section(at, at + 1) for at in range(len(pools.each))]
    if keyring:
        return [EncryptedFields(section) for section in sections]
    return [SliceFields(section, Tags(secret, demands) if secret else None) for section in sections]


def _read_tag(stream: Stream) -> bytes:
    if (length := stream.number(b"$")) == TAG_BYTES:
        return stream.read(TAG_BYTES + 2)[:TAG_BYTES]
    stream.skip_string(length)
    return b""


def _views(region: Region, spans: Sequence[Span], slot: int) -> list[memoryview]:
    memory = region.view
    return [memory[at + slot * step : at + slot * step + size] for at, size, step in spans]


def _fill(stream: Stream, loan: Loan, views: list[memoryview]) -> None:
    """By way of a buffer, so that no wait for the server holds a slot."""
    for view in views:
        for at in range(0, len(view), PIECE_BYTES):
            target = view[at : at + PIECE_BYTES]
            stream.read_into(piece := stream.room(len(target)))
            loan.copy(piece, target)
