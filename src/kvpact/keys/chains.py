"""Where the blocks of a chain live. Pure: no I/O and no clock.

A *place* is a 32-bit number that chooses a node: the entry `place % len(owners)` of the store's
table of owners. A *placed key* carries its block's place (see `keys.py`).

A *run* is a stretch of one chain that is kept on one group of nodes. It is dealt out to them in
*pieces* of 16 blocks, so that a reload uses all their links at once. With four nodes, the run's
blocks 0-15 are on the first, 16-31 on the second, and 64-79 on the first again. What one node gets
is a *lane*. The hash of a run's first block, its *head*, names two groups, the run's *homes*. Any
piece may be in its lane at either home, and a walk finds it at both. A tenant's id is put before
that hash, so tenants that store the same document do not share its homes.

Every writer starts a run at each multiple of the run length, counted from the chain's first block.
Such a position is a *boundary*. A walk can begin at one, and needs nothing that comes before it.
"""

import struct
from array import array
from collections.abc import Iterator, Sequence
from functools import cache, lru_cache
from hashlib import blake2b
from typing import TypeVar

from msgspec import Struct

# These three decide where a block lies, so after a change to one, stored chains are not found.
# journal/width.md has the trials.
WIDTH = 4  # nodes in a group
PIECE_BLOCKS = 16
LANE_BLOCKS = 256  # that each node gets of a run of full length
PLACES = 1 << 32

Piece = tuple[int, int]
"""A place and a count of consecutive blocks."""
PIECE = struct.Struct("<II")

_Node = TypeVar("_Node")


class Groups(Struct, array_like=True, gc=False, frozen=True):
    """How a store's nodes form groups. Members lie evenly spaced in the table of owners, so with 48
    nodes there are twelve groups, and node 0 is always with 12, 24 and 36.

    A map gives such entries to the nodes of one rack. The table of a fixed list cannot change, so
    if that has racks, members lie evenly spaced among the entries of their own rack."""

    entries: int  # of the table; if it can grow, the fewest that it may have
    width: int
    racks: bytes = b""  # of a fixed list. array("H"): the number of each entry's

    @property
    def run_blocks(self) -> int:
        return self.width * LANE_BLOCKS

    def lanes(self, home: int) -> tuple[int, ...]:
        """A place for each lane of a run. The first is the home itself."""
        if self.racks:
            return self._lanes_in_rack(home)
        entries, steps = self.entries, _lane_steps(self)
        if (first := home - home % entries) + entries > PLACES:
            return tuple([self.shifted(home, step) for step in steps])
        return tuple([first + (home + step) % entries for step in steps])

    def shifted(self, place: int, entries: int) -> int:
        """The place so many entries further round the table."""
        entry = place % self.entries
        moved = place - entry + (entry + entries) % self.entries
        return moved if moved < PLACES else moved - self.entries

    def homes(self, head: bytes) -> list[int]:
        """If each entry has a node of its own. They are in different racks, if there are such."""
        if self.racks and len(apart := homes(head, memoryview(self.racks).cast("H"))) > 1:
            return apart
        return homes(head, range(self.entries))

    def _lanes_in_rack(self, home: int) -> tuple[int, ...]:
        entry, turn = home % self.entries, self.width * self.entries
        places = [home - entry + offset for offset in _offsets_in_racks(self)[entry]]
        return tuple([place if place < PLACES else place - turn for place in places])


@lru_cache(64)
def _offsets_in_racks(groups: Groups) -> dict[int, list[int]]:
    """For each entry, those of its lanes. One that racks have changed is in a later round of the
    table, so that no two lanes share a place, even if they share a node."""
    by_rack: dict[int, list[int]] = {}
    for entry, rack in enumerate(array("H", groups.racks)):
        by_rack.setdefault(rack, []).append(entry)
    offsets: dict[int, list[int]] = {entry: [] for entry in range(groups.entries)}
    for mates in by_rack.values():
        for at, entry in enumerate(mates):
            for lane, step in enumerate(_lane_steps(groups)):
                mate = mates[(at + _mate_step(lane, len(mates), groups.width)) % len(mates)]
                is_changed = mate != (entry + step) % groups.entries
                offsets[entry].append(mate + is_changed * lane * groups.entries)
    return offsets


def _mate_step(lane: int, nodes: int, width: int) -> int:
    """In a rack of under four nodes they take turns, so that a short run has several too."""
    return lane * max(nodes, width) // width


@cache
def _lane_steps(groups: Groups) -> list[int]:
    return [lane * groups.entries // groups.width for lane in range(groups.width)]


class Tail(Struct, array_like=True, gc=False):
    """Where the blocks that follow a chain go."""

    groups: Groups
    lanes: tuple[int, ...]  # of the run that they join; none if they start one
    in_run: int  # blocks since that run's head
    offset: int  # blocks since the last boundary
    # A *narrow* run, as release 0.2 stored them, is on one node and may cross a boundary. If one
    # may cross the last boundary: the blocks from its head to there.
    overhang: int = 0
    away: tuple[int, ...] = ()  # entries of the table whose nodes take no offloads
    # Empty unless the run is spread over both its homes. Its pieces after the first LANE_BLOCKS
    # blocks then cycle through these places, and not through `lanes`.
    later: tuple[int, ...] = ()
    last_place: int | None = None  # of the chain so far

    def grow(self, hashes: Sequence[bytes], tenant: bytes = b"") -> "tuple[list[Piece], Tail]":
        """The pieces of the blocks that follow, and the tail after those."""
        groups, lanes, in_run = self.groups, self.lanes, self.in_run
        offset, overhang, later = self.offset, self.overhang, self.later
        pieces: list[Piece] = []
        at = 0
        while at < len(hashes):
            if not lanes:
                lanes, in_run = self._new_lanes(tenant + hashes[at]), 0
            count = min(groups.run_blocks - offset, len(hashes) - at)
            pieces += lay_out(lanes, later, in_run, in_run + count)
            at, in_run, offset = at + count, in_run + count, offset + count
            if offset == groups.run_blocks:
                lanes, later, in_run, offset, overhang = (), (), 0, 0, 0
        last_place = pieces[-1][0] if pieces else self.last_place
        return pieces, Tail(groups, lanes, in_run, offset, overhang, self.away, later, last_place)

    def _new_lanes(self, head: bytes) -> tuple[int, ...]:
        """The lanes of the run's first home. One whose node is away is taken from the second."""
        groups = self.groups
        if not self.away:
            return groups.lanes(next(candidates(head)))
        both = [groups.lanes(home) for home in groups.homes(head)]
        return tuple(
            other if own % groups.entries in self.away else own
            for own, other in zip(both[0], both[-1], strict=True)
        )


class Cursor(Struct, array_like=True, gc=False):
    """Where a chain ends, for a match that goes on from there. That match walks the blocks since
    the last boundary again, because other writers may have put them into other runs by then."""

    hashes: tuple[bytes, ...]  # since the last boundary, and the tail's overhang before it
    tail: Tail

    @classmethod
    def at_end(cls, earlier: "Cursor | None", hashes: tuple[bytes, ...], tail: Tail) -> "Cursor":
        """For a chain that `hashes` have continued, and that now has this tail."""
        kept = tail.overhang + tail.offset
        if earlier and len(hashes) < kept:
            hashes = earlier.hashes + hashes
        return cls(hashes[len(hashes) - kept :], tail)


class Plan(Struct, array_like=True, gc=False):
    """What a match found and chose."""

    hits: int
    pieces: list[Piece]  # they cover every block of the chain, in order
    tail: Tail
    miss: int  # the code that says why the first block after the hits was not found
    stamps: bytes = b""  # array("Q"): the write of each hit
    visit: int = 0  # that the chain's keys name. Each rank fills it in from the verdict
    cause: int = 0  # of the miss, as in `protocol/details.py`


def deal(start: int, stop: int, width: int) -> list[tuple[int, int, int]]:
    """The lane, start and stop of each piece between two positions, counted from a run's head."""
    if start >= stop:
        return []
    if width == 1 or start // PIECE_BLOCKS == (stop - 1) // PIECE_BLOCKS:
        return [(start // PIECE_BLOCKS % width, start, stop)]
    return [
        (at // PIECE_BLOCKS % width, max(at, start), min(at + PIECE_BLOCKS, stop))
        for at in range(start - start % PIECE_BLOCKS, stop, PIECE_BLOCKS)
    ]


def lay_out(lanes: Sequence[int], later: Sequence[int], start: int, stop: int) -> list[Piece]:
    """The pieces between two positions, counted from the head of a run with these places."""
    spread_from = min(max(start, LANE_BLOCKS), stop) if later else stop
    pieces = [(lanes[lane], end - at) for lane, at, end in deal(start, spread_from, len(lanes))]
    if not later:
        return pieces
    return pieces + [(later[n], end - at) for n, at, end in deal(spread_from, stop, len(later))]


def owner(owners: Sequence[_Node], place: int) -> _Node:
    return owners[place % len(owners)]


def candidates(head: bytes) -> Iterator[int]:
    """The homes that a run may have, in order of preference, given its first block's hash."""
    return iter(struct.unpack("<16I", blake2b(head, person=b"kvpact places").digest()))


def homes(head: bytes, owners: Sequence[object]) -> list[int]:
    """A run's two homes, which begin on different nodes. One, if the store has a single node."""
    places = candidates(head)
    node = owner(owners, first := next(places))
    for place in places:
        if owner(owners, place) != node:
            return [first, place]
    return [first]
