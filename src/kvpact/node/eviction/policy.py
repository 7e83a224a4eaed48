"""Chooses which blocks a full node drops. Pure: no I/O and no clock.

It drops those that promise the fewest hits for their room (`worths.py`, `ranking.py`). That alone
would starve a model whose blocks are worth less than another's, or differ from them in a way that
the node cannot see. So an identity that has had fewer hits than an LRU would have given it
(`lru.py`) is *sheltered*: whatever it uses stays for as long as an LRU would keep it.

Whatever has been learned, a new block is spared until a tenth of the capacity has been written
after it: published after it, or staged after it and not aborted.

Blocks that a disk has go first, once `spared_bytes` have passed through memory since their last
use.

A tenant that floods the node (`health/floods.py`) keeps what it is owed, and beyond that only as
much as costs the others next to no hits. Nothing is learned from its blocks, and they hardly age
the others'.

The clock is the count of bytes published. A turnover is one capacity of it.
"""

from collections.abc import Callable, Iterable

from kvpact.node.eviction.ghosts import Ghosts
from kvpact.node.eviction.lru import Lru, would_hold
from kvpact.node.eviction.ranking import Ranking
from kvpact.node.eviction.sizing import Sizing
from kvpact.node.eviction.tenants import Tenants
from kvpact.node.eviction.worths import HORIZON_STEPS, STEPS_PER_TURNOVER, Worths, tier_after
from kvpact.node.memory.segment import Segment
from kvpact.protocol.queries import NodeStats

FLOOR_SHARE = 0.1
FLOOD_COST_SHARE = 0.01  # of the other tenants' hits
FLOOD_SLOWING = 8  # so many of a flood's bytes move the clock by one
# While the others have under half of the node, a flood takes none of their blocks that are younger
# than this, whatever those seem to be worth.
SPARED_STEPS = 2 * HORIZON_STEPS
LESSON_STEPS = 2  # between two updates of the worths
GHOST_TURNOVERS = 32
MAX_GHOSTS_BYTES = 128 << 20
MAX_UNSHELTERED_AT_ONCE = 16  # for each victim, so that no one eviction pays for thousands


def _unused(segment: Segment) -> bool:
    """Whether it has had no use since it was published, as far as the clock can tell."""
    return not segment.tier or (segment.used_at == segment.published_at and not segment.walks)


class Policy:
    """Tracks one node's published segments."""

    def __init__(
        self, capacity_bytes: int, ghost_limit_bytes: int, stats: NodeStats, tenants: Tenants
    ) -> None:
        self.is_costly: Callable[[Segment], bool] = lambda _: False  # as `Segment.costly`
        self.taken_bytes = 0  # by staged writes, less those that were never published
        self.passed_bytes = 0  # published, or read from disks
        self.spared_bytes = capacity_bytes
        self.held_bytes = 0
        self.pinned_bytes = 0  # of those
        self.held_segments = 0
        ghost_limit_bytes = min(ghost_limit_bytes, MAX_GHOSTS_BYTES)
        self.ghosts = Ghosts(ghost_limit_bytes, GHOST_TURNOVERS * capacity_bytes)
        self._capacity_bytes = capacity_bytes
        self._floor_bytes = int(capacity_bytes * FLOOR_SHARE) + 1
        self._step_bytes = max(1, capacity_bytes // STEPS_PER_TURNOVER)
        self._clock = self._uses = self._learned_at = self._resumed_at = 0
        self._worths = Worths(capacity_bytes)
        self._ranking = Ranking(self._worths, self._step_bytes)
        self._lru = Lru(capacity_bytes)
        self.sizing = Sizing(capacity_bytes)
        self._stats, self._tenants = stats, tenants

    def remembers(self, block: bytes) -> bool:
        return block in self.ghosts.by_first_id

    def is_restored(self, segment: Segment) -> bool:
        return segment.published_at <= self._resumed_at

    def hit_ratios(self, scales: Iterable[float]) -> dict[float, float]:
        """As `Sizing.hit_ratios`."""
        return self.sizing.hit_ratios(scales, max(self._clock, 1) / self._capacity_bytes)

    def resume(self, held_bytes: int) -> None:
        """The node has held so much since before a restart. `restore` will be given it all."""
        self._clock = self._learned_at = self._resumed_at = self.held_bytes = held_bytes

    def restore(self, segment: Segment, newer_bytes: int) -> None:
        """As `add`, for a segment after which `newer_bytes` were written before the restart. Call
        `keep_longer` afterwards, once for each run."""
        segment.published_at = self._resumed_at - newer_bytes
        self._hold([segment], [], segment.published_at)

    def keep_longer(self, earlier: list[Segment], used_at: int) -> None:
        """Queue these segments behind one that follows them in their run, and was used then."""
        for segment in reversed(earlier):
            self._dequeue(segment)
            segment.period = self._lru.use(segment.total_bytes, segment.period)
            self._enqueue(segment, max(used_at, segment.used_at))
        self._lru.keep_under(self._capacity_bytes + 1)

    def sort(self, segment: Segment) -> list[Segment]:
        """Give a new segment its tier, splitting it where its blocks differ in their past."""
        ghosts, parts, blocks, known_blocks = self.ghosts.by_first_id, [segment], segment.count, 0
        while found := ghosts.first(segment.ids):
            at, ghost = found
            if at:
                parts.append(segment := segment.split(at))
            ghosts.remove(ghost.first_id)
            count = ghost.blocks_in(segment)
            rest = segment.split(count) if count < segment.count else None
            segment.tier, segment.used_at, segment.period = ghost.tier, ghost.used_at, ghost.period
            segment.sightings = ghost.sightings
            self._count_return(segment, hit=segment.from_disk)
            known_blocks += count
            if rest is None:
                break
            parts.append(segment := rest)
        if not segment.from_disk:
            self._stats.missed_evicted += known_blocks
            self._stats.missed_new += blocks - known_blocks
        return parts

    def add(self, segments: list[Segment], earlier: list[Segment]) -> None:
        """An offload was published. `earlier` are held segments that come before it in its run."""
        size = sum([segment.total_bytes for segment in segments])
        for segment in segments if self._tenants.accounts or segments[0].origin.tenant else ():
            self._tenants.count_use(segment, is_hit=False)
        self._clock += size // FLOOD_SLOWING if self._is_flood(segments[0]) else size
        self.passed_bytes += size
        self.held_bytes += size
        self._lru.count_write(segments[0].origin.identity, size, self._clock)
        depth = earlier[-1].depth if earlier else 0
        for segment in segments:
            depth = segment.depth = max(segment.depth, depth)
            segment.published_at, segment.taken_at = self._clock, self.taken_bytes
        self._hold(segments, earlier, self._clock)
        if self._clock - self._learned_at >= LESSON_STEPS * self._step_bytes:
            self._learned_at = self._clock
            self._worths.learn(LESSON_STEPS, self.held_segments)
            self.sizing.decay(LESSON_STEPS / STEPS_PER_TURNOVER)
            self._ranking.rank_again()

    def bring_back(self, segments: list[Segment]) -> None:
        """They were read from a disk and sorted. That counts as a match, which a reload follows."""
        for segment in segments:
            segment.published_at, segment.walks = -self._floor_bytes, 1  # they are not new
            segment.tier, segment.sightings = segment.tier or 1, max(segment.sightings, 2)
            self.passed_bytes += segment.total_bytes
            self.held_bytes += segment.total_bytes
            self.sizing.count_matched(segment.total_bytes)
        self._hold(segments, [], self._clock)

    def note_on_disk(self, segment: Segment, is_there: bool = True) -> None:
        self._ranking.dequeue(segment)
        segment.on_disk = is_there
        self._ranking.enqueue(segment)

    def pin(self, segment: Segment, pinned: bool) -> None:
        """A pinned segment is never a victim. It must be unpinned before it is removed."""
        self._ranking.dequeue(segment)
        if segment.origin.tenant and pinned != segment.pinned:
            (self._tenants.dequeue if pinned else self._tenants.enqueue)(segment)
        segment.pinned = pinned
        self._ranking.enqueue(segment)
        self.pinned_bytes += segment.total_bytes if pinned else -segment.total_bytes

    def disks_keep(self, for_bytes: float) -> None:
        """A block stays on a disk until about so many bytes have been published after it."""
        self._ranking.disk_steps = int(for_bytes // self._step_bytes)

    def touch(self, segments: list[Segment]) -> None:
        """A stretch of a chain was matched, reloaded or offered again."""
        for segment in reversed(segments):
            if self._tenants.accounts:
                self._tenants.count_use(segment, is_hit=True)
            self._dequeue(segment)
            self._count_return(segment, hit=True)
            self._count_use(segment)
            self._enqueue(segment, self._clock)

    def renew(self, segments: list[Segment]) -> None:
        """For a use that its match has counted. If that was long ago, the blocks stay for as long
        as if it had been now, and no further use is taken for that match's."""
        if old := [each for each in segments if each.used_at <= self._clock - self._floor_bytes]:
            self.keep_longer(old, self._clock)
            for segment in old:
                segment.walks = 0

    def split(self, head: Segment, tail: Segment) -> None:
        self._ranking.split(head, tail)
        if head.origin.tenant and not head.pinned:
            self._tenants.split(head, tail)
        self.held_segments += 1

    def join(self, head: Segment, tail: Segment) -> None:
        """The head takes in the tail's blocks, and counts as no older than either."""
        for segment in head, tail:
            self._dequeue(segment)
            self._lru.forget(segment.total_bytes, segment.period)
        head.extend(tail)
        head.period = self._lru.use(head.total_bytes, None)
        head.published_at = max(head.published_at, tail.published_at)
        head.taken_at = max(head.taken_at, tail.taken_at)
        self._enqueue(head, max(head.used_at, tail.used_at))
        self.held_segments -= 1

    def remove(self, segment: Segment, remember: bool) -> None:
        """`remember` if its blocks may come back, and would then be worth more than new ones."""
        self._dequeue(segment)
        self.held_bytes -= segment.total_bytes
        self.held_segments -= 1
        if remember:
            self.ghosts.add(segment, self._clock)
        else:
            self._lru.forget(segment.total_bytes, segment.period)

    def victim(self, incoming_bytes: int = 0, costly: bool = False) -> Segment | None:
        """The segment whose tail should make room for a write. None if all are too new.

        With `costly` the room is wanted in the lists or the ledger. Only the segments that take
        more than their share of those go for that, and the search is brief, since it may fail at
        every turn.
        """
        long_ago = self._clock - self._floor_bytes
        taken_long_ago = self.taken_bytes + incoming_bytes - self._floor_bytes
        passed_long_ago = self.passed_bytes - self.spared_bytes
        if max(long_ago, taken_long_ago, passed_long_ago) < 0:  # all are new
            return None

        def may_go(segment: Segment) -> bool:
            return segment.published_at <= long_ago or segment.taken_at <= taken_long_ago

        if costly:
            return next(filter(may_go, self._costly_firsts()), None)
        self._end_shelter()
        # Blocks that were just matched are about to be reloaded, so they go only if they must.
        for oldest in self._ranking.firsts(self._clock):
            is_spare = _unused(oldest) or (oldest.on_disk and oldest.passed_at <= passed_long_ago)
            if not oldest.holds and (oldest.used_at <= long_ago or (is_spare and may_go(oldest))):
                victim: Segment | None = oldest
                break
        else:
            victim = next(filter(may_go, self._ranking.segments(self._clock)), None)
        if victim and self._tenants.floods.flooding:
            for own in self._in_place_of(victim):
                is_awaited = own.holds or (own.unserved and own.passed_at > passed_long_ago)
                if may_go(own) and not is_awaited:
                    return own
        return victim

    def last_resort(self) -> Segment | None:
        """What to evict when `victim` finds every block too new.

        If new blocks hold over half of what is not pinned, one huge offload brought most of them,
        and its oldest part goes. Otherwise staged writes fill the node. Nothing goes then, since
        their verdicts will soon free room or move the clock on.
        """
        if self.held_bytes - self.pinned_bytes <= (self._capacity_bytes - self.pinned_bytes) // 2:
            return None
        segments = self._ranking.segments(self._clock)
        return min(segments, key=lambda each: (each.holds > 0, each.published_at, each.use_number))

    def first_on_disk(self) -> Segment | None:
        """However new it is."""
        return next((each for each in self._ranking.segments(self._clock) if each.on_disk), None)

    def oldest_costly(self) -> Segment | None:
        """The costly segment that has been unused for longest, however new it is."""
        return min(self._costly_firsts(), key=lambda segment: segment.use_number, default=None)

    def _in_place_of(self, victim: Segment) -> list[Segment]:
        """Segments of flooding tenants that should rather go. Whatever else those have displaced
        was worth no more than the victim, which bounds what their room costs the others."""
        if victim.origin.tenant in self._tenants.floods.flooding:
            return []
        room_bytes = self._capacity_bytes - self.pinned_bytes
        accounts = self._tenants.overdrawn(room_bytes)
        flood_bytes = sum([account.queued_bytes for account in accounts])
        cost_bytes = self._worth(victim) * flood_bytes
        is_dear = cost_bytes > FLOOD_COST_SHARE * self._worths.hit_bytes_a_step
        if is_dear or (flood_bytes > room_bytes / 2 and self._age(victim) < SPARED_STEPS):
            return [own for each in accounts for own in sorted(each.oldest(), key=self._worth)]
        return []

    def _age(self, segment: Segment) -> int:
        """In steps, since its last use."""
        return self._clock // self._step_bytes - segment.used_at // self._step_bytes

    def _worth(self, segment: Segment) -> float:
        return self._worths.by_tier[segment.tier][min(self._age(segment), HORIZON_STEPS)]

    def _is_flood(self, segment: Segment) -> bool:
        return bool(segment.origin.tenant) and self._tenants.is_contested(segment.origin.tenant)

    def _costly_firsts(self) -> Iterable[Segment]:
        return (segment for segment in self._ranking.firsts(self._clock) if segment.costly)

    def _end_shelter(self) -> None:
        """For segments that an LRU would have dropped by now."""
        self._lru.keep_under(self.held_bytes)
        for _ in range(MAX_UNSHELTERED_AT_ONCE):
            segment = self._ranking.first_sheltered
            if segment is None or would_hold(segment.period):
                return
            self._ranking.dequeue(segment)
            segment.sheltered = False
            self._ranking.enqueue(segment)

    def _hold(self, segments: list[Segment], earlier: list[Segment], used_at: int) -> None:
        """Each is queued behind those that follow it in its run."""
        self.held_segments += len(segments)
        for segment in reversed(segments):
            self._count_use(segment)
            self._enqueue(segment, used_at)
        self.keep_longer(earlier, used_at)

    def _enqueue(self, segment: Segment, used_at: int) -> None:
        self._uses += 1
        segment.use_number, segment.used_at = self._uses, used_at
        segment.passed_at = self.passed_bytes
        segment.sheltered = self._lru.is_owed(segment.origin.identity)
        segment.costly = self.is_costly(segment)
        self._ranking.enqueue(segment)
        if segment.origin.tenant and not segment.pinned:
            self._tenants.enqueue(segment)

    def _dequeue(self, segment: Segment) -> None:
        self._ranking.dequeue(segment)
        if segment.origin.tenant and not segment.pinned:
            self._tenants.dequeue(segment)

    def _count_use(self, segment: Segment) -> None:
        size = segment.total_bytes
        if not self._is_flood(segment):
            self._worths.count_entry(segment.tier, size)
        self.sizing.count_entry(segment.tier, size)
        segment.period = self._lru.use(size, segment.period)

    def _count_return(self, segment: Segment, hit: bool) -> None:
        """Its blocks are wanted again, which raises their tier."""
        size, clock = segment.total_bytes, self._clock
        age = clock // self._step_bytes - segment.used_at // self._step_bytes
        in_memory = hit and segment.use_number > 0
        self.sizing.count_return(segment.tier, clock - segment.used_at, size, in_memory)
        if not self._is_flood(segment):
            self._lru.compare(segment.origin.identity, size, segment.period, hit, clock)
            self._worths.count_return(segment.tier, age, size)
        segment.tier = tier_after(segment.tier, age)
        segment.sightings += 1
