"""Brings blocks from the drives back into memory. Pure: no I/O and no clock.

All who want a block share one *fetch* of it, and are then served from memory as usual. A fetch is
one read, of blocks that lie in a row. It takes its room only when it begins, so a hung drive holds
little. Those that a request is waiting for go before those that are only read ahead.
"""

from array import array
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby
from math import inf

from kvpact.node.disk.bay import Bay, Spot, find, note_use
from kvpact.node.disk.blocks import origin_of, segment_of, views
from kvpact.node.disk.drive import Reading
from kvpact.node.disk.layout import SECTOR_BYTES, Entry, Region, Trailer
from kvpact.node.index.index import Index
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import MAX_SEGMENT_BLOCKS
from kvpact.timing import DRIVE_S

READ_BYTES = 4 << 20  # at most, unless one block is larger
AHEAD_BYTES = 64 << 20  # of a reload
AHEAD_BLOCKS = 1024  # or finding them would make a long turn
AHEAD_SHARE = 1 / 16  # of memory: for a prefetch, what a reload reads ahead, and all open reads
# Short reads cost twice the CPU for each block, so a very small node gives them a larger share.
LEAST_AHEAD_BYTES, MOST_AHEAD_SHARE = 2 << 20, 1 / 4
SPARED_PREFETCHES = 1.5  # pass through memory before a block that was read ahead may go again
SLOW_READ_S = DRIVE_S / 4  # fewer are then made at once, or a slow drive would pass for hung
MOST_WANTED = 1 << 15  # blocks, beyond which nothing is read ahead


@dataclass(slots=True, eq=False)
class _Fetch:
    bay: Bay
    region: Region
    is_use: bool
    due_s: float  # it is dropped unless it has begun by then
    entries: dict[bytes, Entry] = field(default_factory=dict)  # by id, in the drive's order
    end: int = 0  # of the last, in the region
    size_bytes: int = 0
    is_urgent: bool = False
    began_s: float = inf
    is_over: bool = False

    @property
    def has_begun(self) -> bool:
        return self.began_s < inf


@dataclass(slots=True)
class _Line:
    urgent: deque[_Fetch] = field(default_factory=deque)
    ahead: deque[_Fetch] = field(default_factory=deque)  # it has the urgent ones too
    open_bytes: int = 0
    arrived_s: float = -inf  # when a read last ended
    window_bytes: int = READ_BYTES  # that may be open, and still all end in time


class Reader:
    def __init__(
        self, bays: list[Bay], index: Index, memory: memoryview, wake: Callable[[], None]
    ) -> None:
        """`wake` has the node try its waiting requests again."""
        self.bays, self.published = bays, index.published
        capacity_bytes = index.arena.capacity_bytes
        least_bytes = min(LEAST_AHEAD_BYTES, capacity_bytes * MOST_AHEAD_SHARE)
        self.prefetch_bytes = int(max(capacity_bytes * AHEAD_SHARE, least_bytes))
        self.published.policy.spared_bytes = int(self.prefetch_bytes * SPARED_PREFETCHES)
        self.ahead_bytes = min(AHEAD_BYTES, self.prefetch_bytes)
        self._index, self._memory, self._wake = index, memory, wake
        self._read_bytes = min(READ_BYTES, self.ahead_bytes // 2)
        self.published.pins.read_bytes = self._most_bytes
        self.make_room: Callable[[int], bool] = lambda _: True  # as in `Tier`
        self._lines = {bay: _Line() for bay in bays}
        self._fetches: dict[tuple[bytes, int], _Fetch] = {}  # by each of their ids and stamps
        self._now = 0.0

    def fetch_of(self, entry: Entry) -> _Fetch | None:
        return self._fetches.get(entry[:2])

    def prefetch(self, blocks: list[bytes], stamps: "Numbers | None") -> None:
        note_use(self.bays, blocks)
        self.want(self.bays, blocks, stamps, True, self.prefetch_bytes)

    def want(
        self,
        bays: list[Bay],
        blocks: list[bytes],
        stamps: "Numbers | None",
        is_use: bool,
        most_bytes: int,
    ) -> None:
        """Line up the first of these that are only on a disk."""
        fetch, most_wanted = None, min(len(self._fetches) + AHEAD_BLOCKS, MOST_WANTED)
        for gap in self.published.gaps(blocks, stamps):
            for _, spot in find(bays, blocks, stamps, gap):
                if most_bytes <= 0 or len(self._fetches) >= most_wanted:
                    return
                most_bytes -= spot.entry.size
                if spot.entry[:2] not in self._fetches:
                    fetch = self._add(spot, is_use, fetch)

    def hurry(self, spot: Spot, is_use: bool) -> _Fetch:
        """A request waits for this block."""
        fetch = self.fetch_of(spot.entry) or self._add(spot, is_use, None)
        fetch.is_use |= is_use
        if not (fetch.is_urgent or fetch.has_begun):
            fetch.is_urgent, fetch.due_s = True, self._now + DRIVE_S
            self._lines[fetch.bay].urgent.append(fetch)
        return fetch

    def wait_for(self, fetch: _Fetch) -> float:
        """It keeps its place in line. Returns when it last came closer to its end."""
        fetch.due_s = self._now + DRIVE_S
        return fetch.began_s if fetch.has_begun else self._lines[fetch.bay].arrived_s

    def turn(self, now: float) -> None:
        self._now = now
        for bay, line in self._lines.items() if self._fetches else ():
            self._advance(bay, line.urgent, may_begin=True)
            self._advance(bay, line.ahead, may_begin=not line.urgent)

    def _most_bytes(self) -> int:
        """Of one read. A block that is larger than memory is never read."""
        capacity_bytes = self._index.arena.capacity_bytes
        sizes = [size for bay in self.bays for size in bay.index.sizes if size <= capacity_bytes]
        return max([self._read_bytes, *sizes])

    def _advance(self, bay: Bay, queue: deque[_Fetch], may_begin: bool) -> None:
        while queue:
            if not ((fetch := queue[0]).has_begun or fetch.is_over):
                if self._now > fetch.due_s or not bay.is_readable:
                    self._end(fetch)
                elif may_begin and not (fetch.is_use or self.make_room(fetch.size_bytes)):
                    return queue.rotate(-1)  # so that no reload waits behind a move
                elif not (may_begin and self._begin(fetch, self._lines[bay])):
                    return
            queue.popleft()

    def _add(self, spot: Spot, is_use: bool, last: _Fetch | None) -> _Fetch:
        """To the `last` fetch, if the block lies right after it."""
        bay, region, entry = spot
        if not (
            last
            and last.end == entry.sector * SECTOR_BYTES
            and (last.bay, last.region) == (bay, region)
            and last.size_bytes + entry.size <= min(self._read_bytes, self._lines[bay].window_bytes)
            and len(last.entries) < MAX_SEGMENT_BLOCKS
            and entry.id not in last.entries
        ):
            self._lines[bay].ahead.append(last := _Fetch(bay, region, is_use, self._now + DRIVE_S))
        last.entries[entry.id], last.end, self._fetches[entry[:2]] = entry, entry.end, last
        last.size_bytes += entry.size
        return last

    def _begin(self, fetch: _Fetch, line: _Line) -> bool:
        """False if it must wait."""
        index, bay, entries = self._index, fetch.bay, list(fetch.entries.values())
        if fetch.size_bytes > index.arena.capacity_bytes:  # the node had more memory once
            bay.index.discard(*entries[0][:2])
            self._end(fetch)
            return True
        if any(map(bay.index.has_ended, entries)):  # a wipe may have passed their room
            self._end(fetch)
            return True
        open_bytes = line.open_bytes + fetch.size_bytes
        line.window_bytes = min(line.window_bytes, self.prefetch_bytes // len(self.bays))
        if line.open_bytes and open_bytes > line.window_bytes:
            return False
        if not bay.can_read_more:
            return False
        if not self.published.evictor.make_room_to_read(fetch.size_bytes, index.clock_s):
            return False
        index.arena.note_expiry(min([entry.expires_s for entry in entries]))
        starts = array("Q")
        for size, same in groupby([entry.size for entry in entries]):
            starts += index.arena.take(len(list(same)), size)
        fetch.began_s, line.open_bytes = self._now, open_bytes
        blocks = [
            (entry, views(self._memory, index.arena, start, entry.size))
            for entry, start in zip(entries, starts, strict=True)
        ]
        bay.read(fetch.region, blocks, partial(self._arrived, fetch, starts))
        return True

    def _arrived(
        self,
        fetch: _Fetch,
        starts: Numbers,
        outcome: list[Reading] | Exception,
    ) -> None:
        index, entries = self._index, list(fetch.entries.values())
        if fetch.bay.index.is_amended:
            stamps = [entry.stamp for entry in entries]
            for at, _, current in fetch.bay.index.find(list(fetch.entries), stamps):
                entries[at] = entries[at].kept(current.keeping)
        line = self._lines[fetch.bay]
        if self._now - fetch.began_s > SLOW_READ_S:
            line.window_bytes = line.open_bytes // 2
        else:
            line.window_bytes = max(line.window_bytes, line.open_bytes + fetch.size_bytes)
        line.open_bytes, line.arrived_s = line.open_bytes - fetch.size_bytes, self._now
        trailers: list[Trailer | None] = [None] * len(starts)
        for at, reading in enumerate([] if isinstance(outcome, Exception) else outcome):
            if isinstance(reading, Trailer):
                is_void = fetch.bay.index.is_void(fetch.region, entries[at])
                trailers[at] = None if is_void else reading
            else:
                fetch.bay.note_reading(fetch.region, entries[at], reading)
        blocks = zip(entries, trailers, starts, strict=True)
        for kind, same in groupby(
            blocks, lambda b: b[1] and (origin_of(b[0], b[1]), not b[1].sizes, b[0].retained_s)
        ):
            if kind:
                own, own_trailers, own_starts = zip(*same, strict=True)
                segment = segment_of(own, own_trailers, own_starts)
                index.stats.disk_bytes_read += segment.total_bytes
                forks = [entry.id for entry in own if entry.is_fork]
                self.published.bring_back(segment, forks, fetch.is_use)
                continue
            for entry, _, start in same:
                index.arena.give(array("Q", [start]), entry.size)
        self._end(fetch)

    def _end(self, fetch: _Fetch) -> None:
        fetch.is_over = True
        for entry in fetch.entries.values():
            del self._fetches[entry[:2]]
        if fetch.is_urgent or fetch.has_begun:
            self._wake()


class Stream:
    """As `below.Stream`."""

    def __init__(
        self, reader: Reader, blocks: list[bytes], stamps: "Numbers | None", is_use: bool
    ) -> None:
        self._reader, self._blocks, self._stamps, self._is_use = reader, blocks, stamps, is_use
        self.moved_s = -inf
        self._is_first_try = True  # for the awaited block. Others could follow each other for ever
        self._awaited: tuple[int, _Fetch, Bay] | None = None  # a block, and where it is listed
        self._wanted = len(blocks)  # the blocks before this have been lined up, if need be
        self._bays = reader.bays  # that it has not given up on
        self._window = 0  # of blocks that are read ahead

    def ready(self, first: int, most: int) -> int:
        reader = self._reader
        fetch = self._awaited[1] if self._awaited and self._awaited[0] == first else None
        if fetch and not fetch.is_over and fetch.bay.is_readable:
            if self._is_first_try:
                self.moved_s = reader.wait_for(fetch)
            return 0
        at, spot = self._first_on_disk(first, first + most)
        if spot:
            if not (self._window and reader.fetch_of(spot.entry)):
                self._wanted = at
            self._window = min(-(-reader.ahead_bytes // spot.entry.size), AHEAD_BLOCKS)
        stop = min(first + self._window, len(self._blocks))
        # It waits until there is much to add, so that reads stay large.
        if stop - self._wanted > (self._window // 4 if stop < len(self._blocks) else 0):
            reader.want(
                self._bays, *self._part(self._wanted, stop), self._is_use, reader.prefetch_bytes
            )
            self._wanted = stop
        if spot and at == first:
            self._is_first_try = fetch is None
            self._awaited = first, reader.hurry(spot, self._is_use), spot.bay
        return at - first

    def give_up(self) -> None:
        """A block may have moved to another drive since its read began. If the stream went on
        with that drive, it would wait for the same read again."""
        assert self._awaited
        _, fetch, listing = self._awaited
        self._bays = [bay for bay in self._bays if bay not in (fetch.bay, listing)]
        self._awaited = None

    def _part(self, start: int, stop: int) -> tuple[list[bytes], "Numbers | None"]:
        return self._blocks[start:stop], self._stamps and self._stamps[start:stop]

    def _first_on_disk(self, start: int, stop: int) -> tuple[int, Spot | None]:
        for gap in self._reader.published.gaps(*self._part(start, stop)):
            among = range(start + gap.start, start + gap.stop)
            for found in find(self._bays, self._blocks, self._stamps, among):
                return found
        return stop, None
