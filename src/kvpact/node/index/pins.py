"""The retained blocks that memory must keep. Pure: no I/O and no clock.

A retained block is *pinned* until its time ends, or a drive has taken the promise over. The policy
never offers a pinned segment as a victim, so no path to eviction can forget the rule.
"""

from collections.abc import Callable
from heapq import heappop, heappush
from math import ceil, floor, inf, log2

from kvpact.node.eviction.policy import Policy
from kvpact.node.index.reserved import DEFAULT_SHARE, Reserved
from kvpact.node.memory.arena import footprint
from kvpact.node.memory.segment import Origin, Segment
from kvpact.protocol.version import TERMS_LEVEL

MOST_SHARE = 0.8  # of the capacity, with the promises that other nodes have handed over
# A time is rounded up by at most this share of its length, so that a block which is renewed all the
# time is seldom saved anew.
ROUNDING = 1 / 64
TURN_SEGMENTS = 256  # lose their pins in one turn


def retained_until(clock_s: float, retain_s: float) -> float:
    grain_s = 2.0 ** floor(log2(max(retain_s, ROUNDING) * ROUNDING))
    return ceil((clock_s + retain_s) / grain_s) * grain_s


class Pins:
    def __init__(
        self, capacity_bytes: int, policy: Policy, cost_bytes: Callable[[Origin], int]
    ) -> None:
        """`cost_bytes` says how much of the capacity one block can use up."""
        self.is_offered = True  # not while the ledger must stay readable by an earlier release
        self.reserved = Reserved(capacity_bytes * DEFAULT_SHARE)  # writes in doubt count too
        self.reserved.most_bytes = capacity_bytes * MOST_SHARE
        self.may_lack_some = False  # since a drive may have lost promises that it had taken over
        self.read_bytes: Callable[[], int] = int  # that one read of a drive takes at most
        self.room_below: Callable[[Origin], float] = lambda _: inf  # as `Tier.room_to_retain`
        self._policy, self._cost_bytes, self._capacity_bytes = policy, cost_bytes, capacity_bytes
        self._by_time: dict[float, dict[Segment, None]] = {}
        self._times: list[float] = []  # a heap, which may have others too

    @property
    def segments(self) -> list[Segment]:
        return [segment for same in self._by_time.values() for segment in same]

    def follow_level(self, in_force: int) -> None:
        self.is_offered = in_force >= TERMS_LEVEL

    def room_for(self, origin: Origin, clock_s: float, is_promised: bool = False) -> int:
        """How many more blocks like these may be retained. Another node may have `is_promised`."""
        self.reserved.lapse(clock_s)
        room_bytes = self.reserved.room_bytes(origin.tenant, is_promised)
        if read_bytes := self.read_bytes():  # which must fit beside them, and beside an offload
            kept_bytes = max(read_bytes, footprint(origin.size)) + footprint(origin.size)
            left_bytes = self._capacity_bytes - kept_bytes - self.reserved.held_bytes
            room_bytes = max(min(room_bytes, left_bytes), 0)
        cost_bytes = self._cost_bytes(origin)
        if not is_promised:  # or a reboot would lose it. The pinned ones are ahead of it in line
            below_bytes = self.room_below(origin) * cost_bytes - self.reserved.held_bytes
            room_bytes = max(min(room_bytes, below_bytes), 0)
        return int(room_bytes // cost_bytes) * self.is_offered

    def reserve(self, origin: Origin, until_s: float, blocks: int) -> None:
        self.reserved.add(origin.tenant, until_s, blocks * self._cost_bytes(origin))

    def release(self, origin: Origin, until_s: float, blocks: int) -> None:
        self.reserved.take_back(origin.tenant, until_s, blocks * self._cost_bytes(origin))

    def pin(self, segment: Segment) -> None:
        """Its `retained_s` must not change while it is pinned."""
        until_s = segment.retained_s
        self.reserve(segment.origin, until_s, segment.count)
        self._policy.pin(segment, True)
        if until_s not in self._by_time:
            if len(self._times) > 2 * len(self._by_time):
                self._times = sorted(self._by_time)
            heappush(self._times, until_s)
        self._by_time.setdefault(until_s, {})[segment] = None

    def unpin(self, segment: Segment) -> None:
        until_s = segment.retained_s
        self.release(segment.origin, until_s, segment.count)
        self._policy.pin(segment, False)
        del self._by_time[until_s][segment]
        if not self._by_time[until_s]:
            del self._by_time[until_s]

    def split_off(self, tail: Segment) -> None:
        """From a pinned segment."""
        self._by_time[tail.retained_s][tail] = None

    def lapse(self, clock_s: float) -> bool:
        """Unpins some of those whose time has ended. False if there were none."""
        if not (self._times or self.reserved.held_bytes):
            return False
        self.reserved.lapse(clock_s)
        count = 0
        while self._times and self._times[0] <= clock_s and count < TURN_SEGMENTS:
            if segments := self._by_time.get(self._times[0]):
                self.unpin(next(reversed(segments)))
                count += 1
            else:
                heappop(self._times)
        return count > 0
