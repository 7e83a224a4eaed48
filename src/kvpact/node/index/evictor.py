"""Evicts published blocks, in the order that the policy gives, when something runs short: the
arena, the ledger, the node's own memory or a tenant's quota. Pure: no I/O and no clock."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Protocol
from weakref import proxy

from kvpact.node.eviction.policy import Policy
from kvpact.node.eviction.tenants import Tenants
from kvpact.node.index import costs
from kvpact.node.index.costs import GHOSTS_SHARE
from kvpact.node.index.pins import Pins
from kvpact.node.memory.arena import Arena, footprint
from kvpact.node.memory.forks import AbsentBranches
from kvpact.node.memory.segment import Persistence, Segment
from kvpact.protocol import details
from kvpact.protocol.queries import NodeStats

AGE_SMOOTHING = 0.02
LEAST_EVICTION_SHARE = 1 / 1024  # of the capacity; a block at a time would cost a split each
MOST_AHEAD_SHARE = 1 / 16  # of the capacity is freed before the writes that need it have begun
# Work is counted in segments made or removed, of about 15 microseconds each.
TURN_WORK = 128  # in one turn, for each job that can wait


class Held(Protocol):
    """As in `Listing`."""

    policy: Policy
    pins: Pins
    tenants: Tenants
    absent: AbsentBranches
    work: int

    @property
    def listing_bytes(self) -> int: ...
    def tidy_for_room(self) -> bool: ...
    def tidy_a_little(self) -> bool: ...
    def split(self, head: Segment, at: int) -> Segment: ...
    def remove(self, segment: Segment, cause: int = 0) -> None: ...


class Evictor:
    def __init__(
        self,
        held: Held,
        arena: Arena,
        stats: NodeStats,
        persistence: Persistence | None,
        memory_bytes: int,
    ) -> None:
        """`memory_bytes` is the most that the node may take of its own memory."""
        self.is_moving = False  # the room that is being made is for a move
        self._held: Held = proxy(held)  # which owns this
        self._policy, self._pins, self._tenants = held.policy, held.pins, held.tenants
        self._arena, self._stats, self._persistence = arena, stats, persistence
        self.staged_bytes: dict[bytes, int] = {}  # by tenant; see `Staging.quota_cost_bytes`
        self._least_eviction_bytes = int(arena.capacity_bytes * LEAST_EVICTION_SHARE)
        self._limit_listing(int(memory_bytes * (1 - GHOSTS_SHARE)))

    def limit_memory(self, most_bytes: int) -> None:
        """Where memory is short, hold fewer small blocks rather than be killed."""
        listing_bytes, ghost_bytes = most_bytes * (1 - GHOSTS_SHARE), most_bytes * GHOSTS_SHARE
        self._limit_listing(min(self._listing_limit_bytes, int(listing_bytes)))
        self._policy.ghosts.limit_bytes = min(self._policy.ghosts.limit_bytes, int(ghost_bytes))

    @property
    def free_listing_share(self) -> float:
        return 1 - self._held.listing_bytes / self._listing_limit_bytes

    def count_staged(self, tenant: bytes, more_bytes: int) -> None:
        if total_bytes := self.staged_bytes.pop(tenant, 0) + more_bytes:
            self.staged_bytes[tenant] = total_bytes

    def evict(self, incoming_bytes: int, clock_s: float) -> bool:
        """One step towards room for so many bytes. False if nothing may go."""
        if self._held.tidy_for_room() or self._pins.lapse(clock_s):
            return True
        if self._evict_for_staged(incoming_bytes - self._arena.free_bytes, clock_s):
            return True
        victim = self._policy.victim(incoming_bytes)
        if not victim and self._held.tidy_a_little():  # older blocks may be unread, or revoked
            return True
        if victim := victim or self._policy.last_resort():
            self._evict_tail(victim, incoming_bytes - self._arena.free_bytes, clock_s)
        return victim is not None

    def writable_bytes(self, block_bytes: int) -> int:
        """How much more may be staged in such blocks. No read could evict those or the retained
        ones, so on a node with drives they leave room for one, unless none could be staged."""
        arena, policy = self._arena, self._policy
        if not (read_bytes := self._pins.read_bytes()):
            return arena.capacity_bytes
        kept_bytes = min(max(read_bytes, block_bytes), arena.capacity_bytes - block_bytes)
        return arena.free_bytes + policy.held_bytes - policy.pinned_bytes - kept_bytes

    def make_room_to_read(self, size_bytes: int, clock_s: float) -> bool:
        """For blocks from a disk. They do not count as written, so new blocks stay, unless a
        disk has them."""
        while (missing_bytes := size_bytes - self._arena.free_bytes) > 0:
            if victim := self._policy.victim() or self._policy.first_on_disk():
                self._evict_tail(victim, missing_bytes, clock_s)
            elif not self.evict(0, clock_s):
                return False
        return True

    def make_room_to_move(
        self, size_bytes: int, clock_s: float, held: Callable[[], Iterable[Segment]]
    ) -> Segment | None:
        """It evicts only what a disk has. Returns the next victim, if that is not enough. The move
        has `held` some blocks, and gives those up only for all the room that it needs."""
        arena, policy = self._arena, self._policy
        while (missing_bytes := size_bytes - arena.free_bytes) > 0:
            if self._held.tidy_for_room() or self._pins.lapse(clock_s):
                continue
            victim = policy.victim(size_bytes) or policy.last_resort()
            if victim and victim.on_disk and not victim.holds:
                self._evict_tail(victim, missing_bytes, clock_s)
                continue
            saved = [each for each in dict.fromkeys(held()) if each.on_disk and not each.pinned]
            if sum([each.total_bytes for each in saved]) < missing_bytes:
                if victim and victim.on_disk:  # all that may go is held
                    self._evict_tail(victim, missing_bytes, clock_s)
                    continue
                return victim
            for each in saved:
                if (missing_bytes := size_bytes - arena.free_bytes) > 0:
                    self._evict_tail(each, missing_bytes, clock_s)
        return None

    def evict_costly(self, clock_s: float, even_new: bool = False) -> bool:
        """One step towards room in the ledger. False if nothing may go."""
        if self._held.tidy_for_room():
            return True
        assert self._persistence
        in_vain = self._persistence.is_mostly_in_doubt  # so large blocks have next to none of it
        victim = self._policy.victim(costly=True) if in_vain else self._costly_victim()
        if not victim and self._held.tidy_a_little():
            return True
        if not victim and even_new:
            victim = self._policy.oldest_costly()
        if victim:
            self._evict_tail(victim, 0, clock_s)
        return victim is not None

    def evict_ahead(self, coming_bytes: int, clock_s: float) -> bool:
        """Evict for bytes that are about to be staged, until the rest would be quick to do then.

        False if this turn's work ran out first. The bytes may never come, so they do not count as
        written.
        """
        arena, policy, enough = self._arena, self._policy, self._held.work + TURN_WORK
        coming_bytes = min(coming_bytes, int(arena.capacity_bytes * MOST_AHEAD_SHARE))
        while (missing_bytes := coming_bytes - arena.free_bytes) > 0:
            if not (self._held.tidy_for_room() or self._evict_for_staged(missing_bytes, clock_s)):
                if not (victim := policy.victim()):
                    break
                usual_bytes = min(victim.total_bytes, policy.held_bytes // policy.held_segments)
                if missing_bytes <= usual_bytes * TURN_WORK // 2:
                    break
                self._evict_tail(victim, missing_bytes, clock_s)
            if self._held.work >= enough:
                return False
        return True

    def avoid_crumbs(self, count: int, size: int, clock_s: float) -> None:
        """These blocks fit. If they would need crumbs, evict a little more: see arena.py."""
        arena, enough = self._arena, self._held.work + TURN_WORK // 4
        most_free_bytes = arena.free_bytes + 2 * count * footprint(size)
        while (
            (wanted_bytes := arena.bytes_to_avoid_crumbs(count, size))
            and arena.free_bytes < most_free_bytes
            and self._held.work < enough
            and (victim := self._policy.victim())
            and (victim.on_disk or not self.is_moving)
        ):
            if not self._evict_for_staged(wanted_bytes, clock_s):
                self._evict_tail(victim, wanted_bytes, clock_s)

    def trim(self, clock_s: float) -> bool:
        """Very small blocks use up the node's own memory before they fill the arena, and a
        tenant may use up its quota. True if it stopped short of a limit, to keep the turn short."""
        if not self._tenants.quotas and self._held.listing_bytes <= self._listing_limit_bytes:
            return False
        enough = self._held.work + TURN_WORK // 4
        while self._tenants.quotas and (excess := self._tenants.excess()):
            self._evict_for_quota(*excess, clock_s)
            if self._held.work >= enough:
                return True
        while self._held.listing_bytes > self._listing_limit_bytes and (
            victim := self._costly_victim()
        ):
            self._evict_tail(victim, 0, clock_s)
            if self._held.work >= enough:
                return True
        return False

    def _evict_for_staged(self, wanted_bytes: int, clock_s: float) -> bool:
        """One step, from a tenant whose open offloads take it over its quota. Their verdicts would
        cost it these blocks anyway, and until then the room would come from other tenants."""
        tenants = self._tenants
        for tenant in filter(tenants.quotas.__contains__, self.staged_bytes):
            if (quota_bytes := tenants.quota_bytes(tenant)) is not None:
                account = tenants.account(tenant)
                over_bytes = account.used_bytes + self.staged_bytes[tenant] - quota_bytes
                for victim in account.oldest() if over_bytes > 0 else ():
                    self._evict_for_quota(victim, min(wanted_bytes, over_bytes), clock_s)
                    return True
        return False

    def _evict_for_quota(self, victim: Segment, wanted_bytes: int, clock_s: float) -> None:
        evicted = self._stats.evicted
        self._evict_tail(victim, wanted_bytes, clock_s, is_exact=True)
        self._stats.evicted_for_quota += self._stats.evicted - evicted

    def _limit_listing(self, limit_bytes: int) -> None:
        self._listing_limit_bytes = limit_bytes
        share, saved = limit_bytes / max(self._arena.capacity_bytes, 1), bool(self._persistence)
        self.listing_share = share  # of the capacity
        self._policy.is_costly = partial(costs.is_costly, listing_share=share, saved=saved)

    def _evict_tail(
        self, victim: Segment, wanted_bytes: int, clock_s: float, is_exact: bool = False
    ) -> None:
        wanted_bytes = max(wanted_bytes, 0 if is_exact else self._least_eviction_bytes, 1)
        count = -(-wanted_bytes * victim.count // victim.total_bytes)
        if count < victim.count:
            victim = self._held.split(victim, victim.count - count)
        stats, age_s = self._stats, max(clock_s - victim.origin.written_s, 0)
        mean_s = age_s if stats.eviction_age_s is None else stats.eviction_age_s
        weight = 1 - (1 - AGE_SMOOTHING) ** victim.count
        stats.eviction_age_s = mean_s + (age_s - mean_s) * weight
        stats.evicted += victim.count
        if tenant := victim.origin.tenant:
            self._tenants.accounts[tenant].evicted += victim.count
            stats.evicted_for_flooding += victim.count * self._tenants.is_contested(tenant)
        if victim.branches and victim.on_disk:
            self._held.absent.put(victim.last_id, victim.branches)
        self._held.remove(victim, details.EVICTED)

    def _costly_victim(self) -> Segment | None:
        """For when the published segments take more than their share. If none is known as costly,
        some have become so by being split or scattered, and any may go."""
        policy = self._policy
        return policy.victim(costly=True) or (None if policy.oldest_costly() else policy.victim())
