"""The blocks that a node holds, by id and by run. Pure: no I/O and no clock.

Space is not reused while an answer may still be sent from it: a segment that goes while it is lent
gives its space back when its last loan ends.
"""

from array import array
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass

from kvpact.store.arena import Arena, footprint
from kvpact.store.eviction import Policy
from kvpact.store.forks import Branches, Walks
from kvpact.store.segment import Persistence, Saved, Segment, common_length
from kvpact.wire.store_messages import NodeStats, Reach

PLACE_BYTES = 4  # the blocks of a run share so many leading bytes of their ids
AGE_SMOOTHING = 0.02
LEAST_EVICTION_SHARE = 1 / 1024  # of the capacity; a block at a time would cost a split each

# The node's own memory: what it takes to list blocks, and how much of it they may have.
BLOCK_COST_BYTES = 240
SUM_COST_BYTES = 8
SEGMENT_COST_BYTES = 1600
LISTING_SHARE, LISTING_EXTRA_BYTES = 0.04, 16 << 20
GHOSTS_SHARE, GHOSTS_EXTRA_BYTES = 0.01, 4 << 20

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
        self.segments: dict[bytes, Segment] = {}  # by the id of each of their blocks
        self.holdings: dict[tuple[bytes, bytes], Holding] = {}  # by generation and identity
        self.policy = Policy(
            capacity_bytes, int(capacity_bytes * GHOSTS_SHARE) + GHOSTS_EXTRA_BYTES
        )
        self._arena = arena
        self._stats = stats
        self._persistence = persistence
        self._runs: dict[bytes, list[Segment]] = {}  # by place; a segment follows those it extends
        self._walks = Walks()
        self._sums = 0
        self._listing_limit_bytes = int(capacity_bytes * LISTING_SHARE) + LISTING_EXTRA_BYTES
        self._least_eviction_bytes = int(capacity_bytes * LEAST_EVICTION_SHARE)

    def restore(self, saved: Saved) -> None:
        self._arena.occupy([(s.starts, s.origin.size) for s in saved.segments], saved.scattered)
        for segment in sorted(saved.segments, key=lambda s: (s.origin.written_s, s.stamps[0])):
            self._list(segment)
        for run in sorted(self._runs.values(), key=lambda run: run[-1].origin.written_s):
            self.policy.add(run, [])

    def stretches(self, blocks: list[bytes]) -> Iterator[Stretch]:
        """The held ones among these blocks. The caller may split or remove each as it comes."""
        find, at, end = self.segments.get, 0, len(blocks)
        while at < end:
            if (segment := find(blocks[at])) is None:
                at += 1
                continue
            ids = segment.ids
            start = ids.index(blocks[at])
            count = min(len(ids) - start, end - at)
            if count > 1:
                count = common_length(ids[start : start + count], blocks[at : at + count])
            yield at, segment, start, start + count
            at += count

    def add(self, segments: list[Segment], hidden: Container[bytes], clock_s: float) -> None:
        """Publish one offload's blocks in place of their earlier writes. Those that a later write
        has `hidden` must not be served after a restart."""
        forks: dict[bytes, Branches] = {}
        parts = []
        for segment in segments:
            if not self.segments.keys().isdisjoint(segment.ids):
                for replaced in self._isolate(segment.ids):
                    if replaced.branches and replaced.branches.is_fork:
                        forks[replaced.ids[-1]] = replaced.branches
                    self._remove(replaced, remember=True)
        for segment in segments:
            if self._record(segment, hidden, clock_s):
                parts += self.policy.sort(segment)
        if not parts:
            return
        run = self._runs.get(parts[0].ids[0][:PLACE_BYTES], [])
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
                segment.walked = stop < len(segment.ids)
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
            count += len(segment.ids)
            segment.walked = True
            used.append(segment)
            if count == held:
                branches = segment.branches = segment.branches or Branches()
                if not branches.is_fork:
                    branches.stopped(next_id, now)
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
        if self._persistence and not self.segments.keys().isdisjoint(blocks):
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

    def _isolate(self, blocks: list[bytes]) -> Iterator[Segment]:
        """Segments that hold these blocks and no others."""
        for _, segment, start, stop in self.stretches(blocks):
            yield self._narrow(segment, start, stop)

    def _narrow(self, segment: Segment, start: int, stop: int) -> Segment:
        if stop < len(segment.ids):
            self._split(segment, stop)
        return self._split(segment, start) if start else segment

    def _split(self, head: Segment, at: int) -> Segment:
        tail = head.split(at)
        self.segments.update(dict.fromkeys(tail.ids, tail))
        self.policy.split(head, tail)
        run = self._runs[head.place]
        run.insert(run.index(head) + 1, tail)
        return tail

    def _list(self, segment: Segment) -> None:
        origin, count = segment.origin, len(segment.ids)
        self.segments.update(dict.fromkeys(segment.ids, segment))
        segment.place = segment.ids[-1][:PLACE_BYTES]
        self._runs.setdefault(segment.place, []).append(segment)
        self._sums += len(segment.sums)
        holding = self.holdings.get(origin[:2]) or self.holdings.setdefault(origin[:2], Holding())
        holding.blocks += count
        holding.stored_bytes += count * origin.size

    def _remove(self, segment: Segment, remember: bool) -> None:
        origin, count, segments = segment.origin, len(segment.ids), self.segments
        if self._persistence:
            self._persistence.remove(segment.entries)
        self.policy.remove(segment, remember)
        for block in segment.ids:
            del segments[block]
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
        if count < len(victim.ids):
            victim = self._split(victim, len(victim.ids) - count)
        self._remove(victim, remember=True)
        stats, age_s = self._stats, clock_s - victim.origin.written_s
        mean_s = age_s if stats.eviction_age_s is None else stats.eviction_age_s
        weight = 1 - (1 - AGE_SMOOTHING) ** len(victim.ids)
        stats.eviction_age_s = mean_s + (age_s - mean_s) * weight
        stats.evicted += len(victim.ids)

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
                self._stats.evicted += len(segment.ids)
                return False
        segment.entries = entries
        shown = [e for e, block in zip(entries, segment.ids, strict=True) if block not in hidden]
        persistence.show(array("Q", shown))
        return True

    def _record_fork(self, segment: Segment) -> None:
        if self._persistence and segment.branches and segment.branches.is_fork:
            self._persistence.mark_fork(segment.entries[-1])
