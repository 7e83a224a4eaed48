"""A node's blocks as a handover reads and writes them. `membership/handover.py` has the rules.

A copy keeps its write's stamp and checksums, so a reader still checks it against what was written.
"""

from array import array
from collections.abc import Callable, Iterator
from itertools import compress
from random import Random
from typing import TYPE_CHECKING

from kvpact import codes
from kvpact.identity import ID_BYTES, split_ids
from kvpact.store.index import Arrival
from kvpact.store.losses import Losses
from kvpact.store.segment import Segment
from kvpact.timing import RECOVERY_S, SUSPECT_S
from kvpact.wire._pump import gather, scatter
from kvpact.wire.links import ProtocolError
from kvpact.wire.stamps import first_stamp, is_copy
from kvpact.wire.store_messages import PIECE_BYTES, Offload, Piece

if TYPE_CHECKING:
    from kvpact.store.node import Node

SCANNED_BLOCKS = 2048  # at a time
UNSURE_S = RECOVERY_S + 2 * SUSPECT_S  # for a caller to end a suspicion, even after a short break


class Shelf:
    def __init__(self, node: "Node", rng: Random) -> None:
        self._node, self._index, self._rng = node, node.index, rng
        self._published = node.index.published
        self._lost = Losses()
        self._map_s = self._watched_from_s = 0.0  # the last `note_map`, and that before `watch`
        self._arrival: Arrival | None = None  # of a block that is longer than a piece
        self._expected: tuple[list[bytes], bytes, int] = [], b"", 0  # its name, stamp and offset

    @property
    def has_lost_track(self) -> bool:
        """A machine that was put back from a snapshot has forgotten the writes that it took."""
        return self._node.rewinds.suspected_s > self._watched_from_s

    @property
    def is_unsure(self) -> bool:
        rewinds = self._node.rewinds
        return rewinds.suspected_s > 0 and self._node.clock() < rewinds.raised_s + UNSURE_S

    def note_map(self) -> None:
        self._map_s = self._node.clock()

    def scan(self) -> Iterator[list[bytes]]:
        names: list[bytes] = []
        for segments in self._published.scan():
            # Later splits must not hide a part of these, so their ids are taken now.
            for packed in [segment.packed_ids for segment in segments]:
                names += split_ids(packed)
                if len(names) >= SCANNED_BLOCKS:
                    yield names
                    names = []
            if not segments:
                yield []
        yield names

    def unsettled(self) -> set[bytes]:
        return self._index.unsettled()

    def read(self, names: list[bytes], offset: int) -> tuple[int, Piece | None]:
        found: list[tuple[int, Segment, int]] = []
        for block in self._held(names):
            if found and not _goes_with(found[0][1], block[1], len(found)):
                break
            found.append(block)
        if not found:
            return len(names), None
        first, origin = found[0][1], found[0][1].origin
        starts, stamps, sums = array("Q"), array("Q"), array("Q")
        for _, segment, at in found:
            starts.append(segment.starts[at])
            stamps.append(segment.stamps[at])
            sums += segment.sums[at * origin.ranks : (at + 1) * origin.ranks]
        offset = offset if offset < origin.size > PIECE_BYTES else 0
        size = min(origin.size - offset, PIECE_BYTES)
        extents = self._index.arena.slices(starts, offset, size)
        return found[-1][0] + 1, Piece(
            *(origin.generation, origin.identity, origin.size, origin.ranks, first.depth),
            b"".join(names[at] for at, _, _ in found),
            stamps.tobytes(),
            sums.tobytes(),
            bytes(_is_fork(segment, at) for _, segment, at in found),
            offset,
            gather(self._node.region.view, extents, size * len(found)),
        )

    def drop(self, names: list[bytes]) -> None:
        self._published.drop(names)

    def watch(self, watching: bool) -> None:
        self._give_up()
        self._lost, self._watched_from_s = Losses(), self._map_s
        self._published.on_loss = self._lost.note if watching else None

    def write(self, names: list[bytes], piece: Piece) -> int | None:
        index, now = self._index, self._node.loop.now
        size, index.clock_s = _checked_size(piece), self._node.clock()
        if self._arrival is None or self._expected != (names, piece.stamps, piece.offset):
            self._give_up()
            if piece.offset:
                return 0
            self._arrival = self._stage(names, piece)
        if (arrival := self._arrival) and not arrival.staging.closed:
            index.hold(arrival.staging.offload.tag, now)
            self._fill(arrival, piece, size)
            if (offset := piece.offset + size) < piece.block_bytes:
                self._expected = names, piece.stamps, offset
                return offset
            self._arrival = None
            index.adopt(arrival, piece.depth, self._wants(names, piece))
        self._give_up()
        self._published.mark_forks(list(compress(names, piece.forks)))
        return None

    def _held(self, names: list[bytes]) -> Iterator[tuple[int, Segment, int]]:
        """A name does not say whether its key is plain, so no suspected block is given."""
        for at, segment, start, stop in self._published.stretches(names):
            if segment.origin.written_s >= self._node.rewinds.suspected_s:
                yield from ((at + n, segment, start + n) for n in range(stop - start))

    def _wants(self, names: list[bytes], piece: Piece) -> Callable[[bytes], bool]:
        """A purge that this node has made may have reached the giver later, or never."""
        stamps = array("Q", piece.stamps)
        copies = list(compress(names, map(is_copy, stamps))) if self._index.purges else []
        salts = self._node.placed_salts if copies else set()
        purged = {name for name in copies if self._node.purges.has_purged(name, salts)}
        return lambda name: name not in purged and self._is_wanted(name)

    def _is_wanted(self, name: bytes) -> bool:
        was_here = name in self._lost or self._published.holds_any([name])
        return not (was_here or self.has_lost_track)

    def _stage(self, names: list[bytes], piece: Piece) -> Arrival | None:
        """As an offload whose positions give its blocks their stamps."""
        index, now, tag = self._index, self._node.loop.now, self._rng.randbytes(ID_BYTES)
        wanted = list(map(self._wants(names, piece), names))
        if not any(wanted):
            return None
        offload = Offload(tag, piece.generation, len(names), piece.ranks, piece.block_bytes)
        if isinstance(staging := index.begin(offload, now, piece.identity), int):
            return None
        positions = [stamp - first_stamp(tag) for stamp in array("Q", piece.stamps)]
        batch = list(compress(positions, wanted)), list(compress(names, wanted))
        return index.stage(staging, *batch, 0, now)

    def _fill(self, arrival: Arrival, piece: Piece, size: int) -> None:
        staging, ranks, sums = arrival.staging, piece.ranks, array("Q", piece.sums)
        numbers = {stamp - staging.stamp: n for n, stamp in enumerate(array("Q", piece.stamps))}
        for writes in staging.distinct_writes():
            for at, position in enumerate(writes.positions):
                n = numbers[position]
                writes.sums[at * ranks : (at + 1) * ranks] = sums[n * ranks : (n + 1) * ranks]
                extents = self._index.arena.slices([writes.starts[at]], piece.offset, size)
                data = memoryview(piece.data)[n * size : (n + 1) * size]
                scatter(self._node.region.view, extents, data)

    def _give_up(self) -> None:
        if arrival := self._arrival:
            self._arrival = None
            self._index.broken_off(arrival)
            self._index.settle(arrival.staging.offload.tag, codes.whole(codes.INCOMPLETE_WRITE))


def _goes_with(first: Segment, other: Segment, count: int) -> bool:
    return other.origin == first.origin and (count + 1) * first.origin.size <= PIECE_BYTES


def _is_fork(segment: Segment, at: int) -> bool:
    return at == segment.count - 1 and segment.branches is not None and segment.branches.is_fork


def _checked_size(piece: Piece) -> int:
    """How many bytes it has of each block."""
    count, size = len(piece.ids) // ID_BYTES, min(piece.block_bytes - piece.offset, PIECE_BYTES)
    lengths = len(piece.stamps), len(piece.sums), len(piece.forks), len(piece.data)
    is_sound = size > 0 and lengths == (8 * count, 8 * count * piece.ranks, count, size * count)
    if not is_sound or len(set(array("Q", piece.stamps))) < count:
        raise ProtocolError("a piece that does not add up")
    return size
