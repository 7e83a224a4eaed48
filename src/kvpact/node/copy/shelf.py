"""A node's blocks as a handover reads and writes them. `cluster/node/handover.py` has the rules.

A block keeps its write's stamp and checksums, so a reader still checks it against what was written.
"""

from array import array
from bisect import bisect
from collections.abc import Callable, Collection, Iterator
from itertools import accumulate, compress
from typing import NamedTuple

from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.net._pump import gather, scatter
from kvpact.net.links import ProtocolError
from kvpact.node.index.published import Stretch
from kvpact.node.index.staging import Staging
from kvpact.node.index.writes import Writes
from kvpact.node.memory.arena import footprint
from kvpact.node.memory.segment import Origin, Segment, block_sizes
from kvpact.node.serve.node import Node
from kvpact.protocol.keeping import Keeping
from kvpact.protocol.messages import MAX_PIECES, PIECE_BYTES, SAVING, Piece

SCANNED_BLOCKS = 2048  # at a time
SUM_BYTES, SIZE_BYTES = 8, 4

Write = tuple[bytes, int]
"""A block's id, and the stamp of one write of it."""


class _Arriving(NamedTuple):
    """A block that is longer than a piece."""

    staging: Staging
    writes: Writes
    expected: tuple[bytes, bytes, bytes, int, int, int]  # as `_mark` gives it


class Shelf:
    def __init__(self, node: Node) -> None:
        self._node, self._index, self._published = node, node.index, node.index.published
        self._arriving: dict[object, _Arriving] = {}  # by giver
        self._tier = node.context.tier

    @property
    def is_behind(self) -> bool:
        """Whether more blocks would leave memory again before a disk had them."""
        return self._tier is not None and self._tier.writer.is_behind_a_handover

    @property
    def returns(self) -> int:
        """As `Tier.returns`."""
        return self._tier.returns if self._tier else 0

    def scan(self, choose: Callable[[list[bytes]], Collection[bytes]]) -> Iterator[list[Write]]:
        """The chosen among all that it holds throughout, a few milliseconds' work at a time."""
        ids, stamps = bytearray(), array("Q")

        def chosen() -> list[Write]:
            blocks = split_ids(bytes(ids))
            wanted = choose(blocks)
            found = (
                [w for w in zip(blocks, stamps, strict=True) if w[0] in wanted] if wanted else []
            )
            del ids[:], stamps[:]
            return found

        for segments in self._published.scan():
            for segment in segments:
                ids += segment.packed_ids
                stamps += segment.stamps
            if len(stamps) >= SCANNED_BLOCKS or not segments:
                yield chosen()
        yield chosen()
        # Memory comes first, since a block may go from there to a disk meanwhile.
        for entries in self._tier.scan() if self._tier else ():
            ids += b"".join([entry.id for entry in entries])
            stamps.extend([entry.stamp for entry in entries])
            if len(stamps) >= SCANNED_BLOCKS or not entries:
                yield chosen()
        if stamps:
            yield chosen()

    def unsettled(self) -> set[bytes]:
        """The blocks with a write whose verdict is still expected."""
        return self._index.unsettled()

    def awaited(self) -> list[bytes]:
        """The tags of the offloads whose verdicts would add blocks, apart from orphans."""
        stagings = self._index.awaited(list(self.unsettled()), self._index.order)
        return [staging.offload.tag for staging in stagings]

    def orphaned(self, choose: Callable[[list[bytes]], Collection[bytes]]) -> list[Write]:
        """The chosen among the complete writes whose writers have long been silent."""
        found: list[Write] = []
        for blocks, stamps in self._index.orphaned():
            if wanted := choose(blocks):
                found += [w for w in zip(blocks, stamps, strict=True) if w[0] in wanted]
        return found

    def read(self, writes: list[Write], offset: int) -> tuple[int, list[Piece]]:
        """How many of the writes it has dealt with, and one message's worth of those that it holds.
        A block that is too long for that comes alone, from `offset` on. It stops at a block that
        has yet to come from a disk."""
        if self._tier:
            writes = writes[: self._tier.stream(*_apart(writes), False).ready(0, len(writes))]
        pieces: list[Piece] = []
        left_bytes, index, (blocks, stamps) = PIECE_BYTES, self._index, _apart(writes)
        for at, segment, start, stop in _joined(index.find(blocks, index.order, stamps)[1]):
            extra_bytes = (SUM_BYTES + SIZE_BYTES * bool(segment.sizes)) * segment.origin.ranks
            ends = list(accumulate(map(extra_bytes.__add__, segment.stored_sizes(start, stop))))
            if count := max(bisect(ends, left_bytes), not pieces):
                pieces.append(self._piece(segment, start, start + count, 0 if pieces else offset))
                left_bytes -= ends[count - 1]
            if count < stop - start or len(pieces) == MAX_PIECES:
                return at + count, pieces
        return len(writes), pieces

    def write(self, giver: object, piece: Piece) -> list[int] | int:
        """As `Handed.kept`, or else the offset that the giver should go on from.
        It is done with one that is here now, that is revoked, or that could never fit."""
        index, stored = self._index, _checked_sizes(piece)
        blocks, stamps = split_ids(piece.ids), array("Q", piece.stamps)
        if footprint(max(stored)) > index.arena.capacity_bytes:
            return [True] * len(blocks)
        index.clock_s = self._node.clock()
        if room := self._room_for(giver, piece):
            staging, writes = room
            self._fill(writes, piece, stored)
            if (offset := piece.offset + PIECE_BYTES) < stored[0]:
                self._arriving[giver] = _Arriving(staging, writes, _mark(piece, offset))
                return offset
            if piece.unsettled:
                index.adopt_in_doubt(staging, piece.unsettled, self._node.loop.now)
            else:
                index.adopt(staging, piece.depth)
        self._published.mark_forks(list(compress(blocks, piece.forks)))
        lacked = index.lacks(piece.generation, blocks, stamps, in_doubt=bool(piece.unsettled))
        kept: list[int] = [not is_lacked for is_lacked in lacked]
        if self._tier and piece.on_disk:
            self._tier.writer.offer_handed(piece.ids, stamps)
            for at in compress(range(len(blocks)), self._published.has(blocks, stamps)):
                kept[at] = SAVING
        return kept

    def check(self, saving: list[Write]) -> bytes:
        """What has become of these, as `Handed.kept`."""
        if not (self._tier and saving):
            return bytes(len(saving))
        return self._tier.secure(*_apart(saving))

    def forget(self, giver: object) -> None:
        """Drop what is half-way in."""
        if arriving := self._arriving.pop(giver, None):
            self._index.abandon(arriving.staging)

    def drop(self, writes: list[Write]) -> None:
        self._published.drop(*_apart(writes))
        if self._tier:
            self._tier.discard(*_apart(writes))

    def _piece(self, segment: Segment, start: int, stop: int, offset: int) -> Piece:
        origin, count = segment.origin, stop - start
        stored, extents = segment.stored_sizes(start, stop), []
        offset = offset if offset < stored[0] > PIECE_BYTES else 0
        lengths = _lengths(stored, offset)
        for block, length in zip(segment.starts[start:stop], lengths, strict=True):
            extents += self._index.arena.slices([block], offset, length)
        is_fork = stop == segment.count and bool(segment.branches and segment.branches.is_fork)
        return Piece(
            *(origin.generation, origin.identity, origin.size, origin.ranks, segment.depth),
            max(self._node.clock() - origin.written_s, 0.0),
            segment.packed_ids[start * ID_BYTES : stop * ID_BYTES],
            segment.stamps[start:stop].tobytes(),
            segment.sums[start * origin.ranks : stop * origin.ranks].tobytes(),
            bytes(count - 1) + bytes([is_fork]),
            offset,
            gather(self._node.region.view, extents, sum(lengths)),
            self._index.doubt_about(segment, start, stop),
            segment.sizes[start * origin.ranks : stop * origin.ranks].tobytes(),
            on_disk=self._tier is not None and self._tier.holds_any(segment.ids[start:stop]),
            tenant=origin.tenant,
            era=origin.era,
            keeping=segment.keeping.to_wire(self._node.clock()) if segment.has_terms else None,
        )

    def _room_for(self, giver: object, piece: Piece) -> tuple[Staging, Writes] | None:
        index, now, begun = self._index, self._node.loop.now, self._arriving.get(giver)
        if begun and begun.expected == _mark(piece, piece.offset) and not begun.staging.closed:
            del self._arriving[giver]
            index.hold(begun.staging.offload.tag, now)
            return begun.staging, begun.writes
        self.forget(giver)
        if piece.offset:
            return None
        written_s = index.clock_s - piece.age_s
        origin = Origin(piece.generation, piece.identity, piece.block_bytes, piece.ranks, written_s)
        keeping = piece.keeping.on_arrival(index.clock_s) if piece.keeping else Keeping()
        origin = Origin(*origin[:5], piece.tenant, piece.era, keeping.pair, keeping.expires_s)
        blocks, stamps = split_ids(piece.ids), array("Q", piece.stamps)
        sizes = array("I", piece.sizes)
        return index.reserve(origin, blocks, stamps, now, bool(piece.unsettled), sizes)

    def _fill(self, writes: Writes, piece: Piece, stored: list[int]) -> None:
        ranks, sums, data = piece.ranks, array("Q", piece.sums), memoryview(piece.data)
        offsets = list(accumulate(lengths := _lengths(stored, piece.offset), initial=0))
        for at, n in enumerate(writes.positions):
            writes.sums[at * ranks : (at + 1) * ranks] = sums[n * ranks : (n + 1) * ranks]
            extents = self._index.arena.slices([writes.starts[at]], piece.offset, lengths[n])
            scatter(self._node.region.view, extents, data[offsets[n] : offsets[n + 1]])


def _apart(writes: list[Write]) -> tuple[list[bytes], "array[int]"]:
    return [block for block, _ in writes], array("Q", [stamp for _, stamp in writes])


def _joined(stretches: list[Stretch]) -> list[Stretch]:
    """Writes in doubt are found one by one, and a piece for each would cost the taker's memory."""
    joined: list[Stretch] = []
    for at, segment, start, stop in stretches:
        if joined:
            last_at, last, last_start, last_stop = joined[-1]
            if last is segment and last_stop == start and at - last_at == start - last_start:
                at, _, start, _ = joined.pop()
        joined.append((at, segment, start, stop))
    return joined


def _mark(piece: Piece, offset: int) -> tuple[bytes, bytes, bytes, int, int, int]:
    return piece.ids, piece.stamps, piece.sizes, piece.block_bytes, piece.ranks, offset


def _lengths(stored: list[int], offset: int) -> list[int]:
    """How many bytes a piece has of each block of these sizes."""
    return [min(size - offset, PIECE_BYTES) for size in stored]


def _checked_sizes(piece: Piece) -> list[int]:
    """The stored bytes of each of its blocks."""
    count, odd = divmod(len(piece.ids), ID_BYTES)
    stored = [piece.block_bytes] * count
    if piece.sizes:
        if len(piece.sizes) != SIZE_BYTES * count * piece.ranks:
            raise ProtocolError("a piece without a size for each slice")
        stored = block_sizes(sizes := array("I", piece.sizes), piece.ranks)
        most_bytes = min(piece.block_bytes, PIECE_BYTES) if count > 1 else piece.block_bytes
        if 0 in sizes or max(stored) > most_bytes:
            raise ProtocolError("a piece with impossible sizes")
    size = sum(_lengths(stored, piece.offset))
    lengths = len(piece.stamps), len(piece.sums), len(piece.forks), len(piece.data)
    fits = lengths == (8 * count, SUM_BYTES * count * piece.ranks, count, size)
    fits &= len(piece.tenant) in (0, 12)
    if fits and (doubt := piece.unsettled):
        positions = set(array("H", doubt.positions)) if len(doubt.positions) == 2 * count else set()
        fits = len(positions) == count and all(at < doubt.count for at in positions)
    if odd or min(stored) <= piece.offset or not fits or not all(array("Q", piece.stamps)):
        raise ProtocolError("a piece that does not add up")
    return stored
