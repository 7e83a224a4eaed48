"""The blocks that a node holds, by id and by run. Pure: no I/O and no clock.

Space is not reused while an answer may still be sent from it: a segment that goes while it is lent
gives its space back when its last loan ends.
"""

from array import array
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass

from kvpact.store._ids import IdTable, locate
from kvpact.store.arena import Arena, footprint
from kvpact.store.eviction import Policy
from kvpact.store.forks import Branches, Walks
from kvpact.store.segment import Persistence, Saved, Segment
from kvpact.wire.store_messages import NodeStats, Reach

PLACE_BYTES = 4  # the blocks of a run share so many leading bytes of their ids
AGE_SMOOTHING = 0.02
LEAST_EVICTION_SHARE = 1 / 1024  # of the capacity; a block at a time would cost a split each

# The node's own memory: what it takes to list blocks, and how much of it they may have.
BLOCK_COST_BYTES = 88  # its id, start, stamp and ledger entry, and its slot in the table
SUM_COST_BYTES = 8
SEGMENT_COST_BYTES = 1600
MEMORY_SHARE, EXTRA_MEMORY_BYTES = 0.08, 20 << 20  # of the capacity, and on top of that
GHOSTS_SHARE = 1 / 6  # of that memory, for remembering evicted blocks

Stretch = tuple[int, Segment, int, int]
"""Where in a request some blocks begin, their segment, and their start and stop in it."""
Loan = list[Segment]


@dataclass(slots=True)
class Holding:
    blocks: int = 0
    stored_bytes: int = 0


class Published:
    def __init__(self, arena: Arena, stats: NodeStats, persistence: Persistence | None) -> None:
        capacity_bytes = arena.capacity_bytes
        self.segments: IdTable[Segment] = IdTable()  # by the id of each of their blocks
        self.holdings: dict[tuple[bytes, bytes], Holding] = {}  # by generation and identity
        memory_bytes = int(capacity_bytes * MEMORY_SHARE) + EXTRA_MEMORY_BYTES
        self.policy = Policy(capacity_bytes, int(memory_bytes * GHOSTS_SHARE))
        self._arena = arena
        self._stats = stats
        self._persistence = persistence
        self._runs: dict[bytes, list[Segment]] = {}  # by place; a segment follows those it extends
        self._walks = Walks()
        self._sums = 0
        self._listing_limit_bytes = int(memory_bytes * (1 - GHOSTS_SHARE))
        self._least_eviction_bytes = int(capacity_bytes * LEAST_EVICTION_SHARE)

    def limit_memory(self, most_bytes: int) -> None:
        """Where memory is short, hold fewer small blocks rather than be killed."""
        listing_bytes, ghost_bytes = most_bytes * (1 - GHOSTS_SHARE), most_bytes * GHOSTS_SHARE
        self._listing_limit_bytes = min(self._listing_limit_bytes, int(listing_bytes))
        self.policy.ghost_limit_bytes = min(self.policy.ghost_limit_bytes, int(ghost_bytes))

    def restore(self, saved: Saved) -> None:
        self._arena.occupy([(s.starts, s.origin.size) for s in saved.segments], saved.scattered)
        segments = sorted(saved.segments, key=lambda s: (s.origin.written_s, s.stamps[0]))
        for segment in segments:
            self._list(segment)
        # In the order written, so that new blocks are spared as before. A run goes from its tail.
        for segment in segments:
            run = self._runs[segment.place]
            self.policy.add([segment], run[:-1] if segment is run[-1] else [])

    def stretches(self, blocks: list[bytes]) -> Iterator[Stretch]:
        """The held ones among these blocks. The caller may split or remove each as it comes."""
        at = 0
        while found := self.segments.first(blocks, at):
            at, segment = found
            start, stop = locate(segment.packed_ids, blocks, at)
            yield at, segment, start, stop
            at += stop - start

    def add(self, segments: list[Segment], hidden: Container[bytes], clock_s: float) -> None:
        """Publish one offload's blocks in place of their earlier writes. Those that a later write
        has `hidden` must not be served after a restart."""
        forks: dict[bytes, Branches] = {}
        parts = []
        for segment in segments:
            for replaced in self._isolate(segment.ids):
                if replaced.branches and replaced.branches.is_fork:
                    forks[replaced.last_id] = replaced.branches
                self._remove(replaced, remember=True)
        for segment in segments:
            if self._record(segment, hidden, clock_s):
                parts += self.policy.sort(segment)
        if not parts:
            return
        run = self._runs.get(parts[0].first_id[:PLACE_BYTES], [])
        # Branches that the run's last walk left aside were used before it, and stay as they are.
        last_used_at = max([segment.used_at for segment in run]) if run else 0
        self.policy.add(parts, [segment for segment in run if segment.used_at == last_used_at])
        for part in parts:
            self._list(part)
        for block, branches in forks.items():
            for segment in self._isolate([block]):
                segment.branches = branches
                self._record_fork(segment)
        self._trim_listing(clock_s)

    def touch(self, blocks: list[bytes], clock_s: float) -> None:
        """The blocks were reloaded or offered again. Right after a walk, that is no further use."""
        used = []
        for _, segment, start, stop in self.stretches(blocks):
            if segment.walked:
                segment.walked = stop < segment.count
            else:
                used.append(self._narrow(segment, start, stop))
        if used:
            self.policy.touch(used)
            self._trim_listing(clock_s)

    def walk(self, blocks: list[bytes], held: int, now: float, clock_s: float) -> Reach:
        """A walk has found the first `held` of its blocks."""
        used, forks, count = [], [], 0
        next_id = blocks[held] if held < len(blocks) else None
        for segment in self._isolate(blocks[:held]):
            count += segment.count
            segment.walked = True
            used.append(segment)
            if count == held:
                branches = segment.branches = segment.branches or Branches()
                if not branches.is_fork:
                    branches.stopped(next_id, self._aside(used, held), now)
                    self._record_fork(segment)
            if segment.branches and segment.branches.is_fork:
                forks.append((count, segment.branches))
        self.policy.touch(used)
        self._trim_listing(clock_s)
        reach = self._walks.reach(blocks, held, forks, now)
        reach.remembered = next_id is not None and self.policy.remembers(next_id)
        return reach

    def hide(self, blocks: list[bytes]) -> None:
        """Later writes are complete, so these must not be served after a restart."""
        if self._persistence:
            for _, segment, start, stop in self.stretches(blocks):
                self._persistence.hide(segment.entries[start:stop])

    def show(self, blocks: list[bytes], hidden: Container[bytes]) -> None:
        if self._persistence:
            for _, segment, start, stop in self.stretches([b for b in blocks if b not in hidden]):
                self._persistence.show(segment.entries[start:stop])

    def drop(self, blocks: list[bytes]) -> None:
        for segment in self._isolate(blocks):
            self._remove(segment, remember=False)

    def drop_where(self, condition: Callable[[Segment], bool]) -> None:
        for segment in [s for run in self._runs.values() for s in run if condition(s)]:
            self._remove(segment, remember=False)

    def evict(self, incoming_bytes: int, clock_s: float) -> bool:
        """One step towards room for so many bytes. False if nothing may go."""
        victim = self.policy.victim(incoming_bytes) or self.policy.last_resort()
        if victim:
            self._evict_tail(victim, incoming_bytes - self._arena.free_bytes, clock_s)
        return victim is not None

    def lend(self, stretches: list[Stretch]) -> Loan:
        """Keep these blocks' space as it is, until `take_back`."""
        loan: Loan = []
        key = id(loan)
        for _, segment, _, _ in stretches:
            loans = segment.loans = segment.loans or {}
            if key not in loans:
                loans[key] = loan
                loan.append(segment)
        return loan

    def take_back(self, loan: Loan) -> None:
        for segment in loan:
            assert segment.loans
            del segment.loans[id(loan)]
            if not segment.loans:
                segment.loans = None
                if not segment.published:
                    self._arena.give(segment.starts, segment.origin.size)

    def _aside(self, passed: list[Segment], held: int) -> int:
        """The blocks of a run that a walk did not pass. None count while it has passed only the
        run's first offload: it may stand at the end of a raced prompt, and a fork point there would
        have that prompt copied for the sake of one late racer."""
        if passed[-1].origin is passed[0].origin:
            return 0
        return sum([segment.count for segment in self._runs[passed[-1].place]]) - held

    def _isolate(self, blocks: list[bytes]) -> Iterator[Segment]:
        """Segments that hold these blocks and no others."""
        for _, segment, start, stop in self.stretches(blocks):
            yield self._narrow(segment, start, stop)

    def _narrow(self, segment: Segment, start: int, stop: int) -> Segment:
        if stop < segment.count:
            self._split(segment, stop)
        return self._split(segment, start) if start else segment

    def _split(self, head: Segment, at: int) -> Segment:
        tail = head.split(at)
        self.segments.put(tail.packed_ids, tail)
        self.policy.split(head, tail)
        run = self._runs[head.place]
        run.insert(run.index(head) + 1, tail)
        return tail

    def _list(self, segment: Segment) -> None:
        origin, count = segment.origin, segment.count
        self.segments.put(segment.packed_ids, segment)
        segment.place = segment.last_id[:PLACE_BYTES]
        self._runs.setdefault(segment.place, []).append(segment)
        self._sums += len(segment.sums)
        holding = self.holdings.get(origin[:2]) or self.holdings.setdefault(origin[:2], Holding())
        holding.blocks += count
        holding.stored_bytes += count * origin.size

    def _remove(self, segment: Segment, remember: bool) -> None:
        origin, count = segment.origin, segment.count
        if self._persistence:
            self._persistence.remove(segment.entries)
        self.policy.remove(segment, remember)
        self.segments.remove(segment.packed_ids)
        run = self._runs[segment.place]
        run.remove(segment)
        if not run:
            del self._runs[segment.place]
        self._sums -= len(segment.sums)
        holding = self.holdings[origin[:2]]
        holding.blocks -= count
        holding.stored_bytes -= count * origin.size
        if not holding.blocks:
            del self.holdings[origin[:2]]
        segment.published = False
        if not segment.loans:
            self._arena.give(segment.starts, origin.size)

    def _evict_tail(self, victim: Segment, wanted_bytes: int, clock_s: float) -> None:
        wanted_bytes = max(wanted_bytes, self._least_eviction_bytes, 1)
        count = -(-wanted_bytes // footprint(victim.origin.size))
        if count < victim.count:
            victim = self._split(victim, victim.count - count)
        stats, age_s = self._stats, clock_s - victim.origin.written_s
        mean_s = age_s if stats.eviction_age_s is None else stats.eviction_age_s
        weight = 1 - (1 - AGE_SMOOTHING) ** victim.count
        stats.eviction_age_s = mean_s + (age_s - mean_s) * weight
        stats.evicted += victim.count
        self._remove(victim, remember=True)

    def _trim_listing(self, clock_s: float) -> None:
        """Very small blocks use up the node's own memory before they fill the arena."""
        while (
            len(self.segments) * BLOCK_COST_BYTES
            + self._sums * SUM_COST_BYTES
            + self.policy.held_segments * SEGMENT_COST_BYTES
        ) > self._listing_limit_bytes and (victim := self.policy.victim()):
            self._evict_tail(victim, 0, clock_s)

    def _record(self, segment: Segment, hidden: Container[bytes], clock_s: float) -> bool:
        """False if one offload is more than the whole ledger holds. Those blocks are dropped."""
        if not (persistence := self._persistence):
            return True

        while (entries := persistence.add(segment, self._arena.scattered)) is None:
            if not self.evict(self._arena.capacity_bytes, clock_s):
                self._arena.give(segment.starts, segment.origin.size)
                self._stats.evicted += segment.count
                return False
        segment.entries = entries
        shown = [e for e, block in zip(entries, segment.ids, strict=True) if block not in hidden]
        persistence.show(array("Q", shown))
        return True

    def _record_fork(self, segment: Segment) -> None:
        if self._persistence and segment.branches and segment.branches.is_fork:
            self._persistence.mark_fork(segment.entries[-1])
