"""What a node measures of one direction of its link. Pure: no I/O and no clock.

Nothing here is a setting. Sizes follow the speed that the link has shown, so the rules mean the
same on 200 Gb/s as on a thousandth of that.
"""

from collections import Counter, deque
from math import inf
from statistics import median_low
from typing import NamedTuple

from kvpact.timing import (
    LINK_MEMORY_S,
    LINK_QUEUE_S,
    LONGEST_QUEUE_S,
    LONGEST_WAIT_S,
    SHORT_WAIT_S,
    TICK_S,
)

# A turn costs CPU on both sides whatever its size. But it ends only with its last byte, so large
# ones need a larger window to keep the link busy.
TURNS_A_WINDOW = 8
SHORTEST_TURN = 1.5  # of LINK_QUEUE_S, which bounds the turns a second on a link of any speed
LONGEST_TURN = 2  # of LINK_QUEUE_S, on its own connection, where the rank's other requests wait
LEAST_TURN_BYTES = 64 << 10  # a turn costs about as much CPU as copying this
WIDE_TURN = 1 / 3  # of a queue that has been widened
WIDE_CORE_WAITS, WIDEST_S = 3, 4 * TICK_S
JOB_SHARE = 0.5  # of the tight window; with more in flight, a job lets the next one go first
# A tight window leaves the link idle if ranks are late with their turns, or if their own links are
# the limit. The queue then grows, and the window gets slack in step with it, which also has more
# jobs served at once. Questions wait that much longer.
LONG_QUEUE = 0.4  # of SHORT_WAIT_S
SLACK = 1 / 30  # of the wait beyond that
MOST_SLACK = 4  # tight windows, or TICK_S if that is more
ROUND_TRIP_MARGIN = 1.25
ROUND_TRIP_SAMPLES = 16
# A round trip shows only on an empty link. One that is never empty is let run dry after so many
# turns' time for each sample in hand: soon at first, and later at a cost of under 1%.
TURNS_BEFORE_DRAINING = 8
SMOOTHING = 1 / 8  # the weight of a new sample in a mean
OUTLIER = 4  # a sample counts as no more than this many times the usual, since a rank may pause
LAPSE = 2  # a turn that takes this many times as long as usual is not waited for
LAST_TURNS = 8  # if so many in a row are slow, that is no late rank
UNEVEN_PATH = 6  # times the least round trip may pass with no queue at all
CREEP = 1e-4  # seconds a second, by which the least round trip is forgotten
SECOND_TURN_GAIN = 1 / 25  # of the link's time, below which it is not worth a longer queue
OVERLOAD = 1.5  # times what the link can move is offered ...
OVERLOAD_PERIODS = (
    3  # ... in so many periods in a row. Or twice that in two. Chance seldom does so.
)
JAM = 7 / 8  # of LONGEST_WAIT_S; a longer queue is an overload, however slowly it has grown
PROOF_S = LINK_MEMORY_S / 5  # a shaper's burst adds little to what arrives in so long
PROOFS = 20  # of those are remembered


def smoothed_s(usual_s: float, took_s: float) -> float:
    """The usual time of a turn, after one more."""
    return usual_s + (min(took_s, OUTLIER * (usual_s + LINK_QUEUE_S)) - usual_s) * SMOOTHING


class Ceiling:
    """The most that may be in flight, whatever the rate and the round trip seem to be.

    Both can be far too high: a shaper lets bursts through, and an echo waits behind others'
    slices. Such a window overflows the switch, and TCP then stalls for as long as a dead node
    would. So no more is let in than has lately been seen to arrive within LONGEST_QUEUE_S.
    """

    def __init__(self) -> None:
        self.size_bytes = 2.0 * LEAST_TURN_BYTES
        self.least_round_trip_s = inf
        self._echoed_s = 0.0
        self._fits_bytes = deque([self.size_bytes], maxlen=LAST_TURNS)

    @property
    def limit_s(self) -> float:
        return UNEVEN_PATH * self.least_round_trip_s + LONGEST_QUEUE_S

    def echoed(self, took_s: float, now: float) -> None:
        older_s = self.least_round_trip_s + CREEP * abs(now - self._echoed_s)
        self.least_round_trip_s, self._echoed_s = min(took_s, older_s), now

    def arrived(self, flying_bytes: int, took_s: float, limit_s: float) -> None:
        """A turn has ended that was granted with so much in flight, itself included."""
        fits_bytes = flying_bytes / max(took_s / limit_s, 1 / 2)
        self._fits_bytes.append(
            fits_bytes if took_s > limit_s else max(fits_bytes, self.size_bytes)
        )
        self.size_bytes = max(self._fits_bytes)


class Path:
    """The link's speed and round trip, and from those how much should be in flight."""

    def __init__(self) -> None:
        self.rate = 2 * LEAST_TURN_BYTES / LINK_QUEUE_S  # bytes a second, at its best
        self.widening = 1  # times LINK_QUEUE_S; the caller raises it while cores are the limit
        self.short_of_cores = False  # set by the caller
        self.gives_way = False  # so it uses no more connections at once than it must
        self.window_bytes = self.turn_bytes = 0
        self._queue_s = LINK_QUEUE_S
        self.job_bytes = 0.0  # a job with this much in flight lets the next one go first
        self.ceiling = Ceiling()
        self._detour_s = 0.0  # the mean of the latest turns, as `detour_s` gives it
        self.busy_s = 0.0  # in all: the time with a turn in flight
        # To a rank and back, with no slice of this direction in the way, and without its detour.
        self._round_trips_s = deque([0.0], maxlen=ROUND_TRIP_SAMPLES)
        self._round_trip_s = 0.0  # the usual one
        # Seconds a byte on one connection, of turns that found the link empty; and the least.
        self._paces = deque[float](maxlen=LAST_TURNS)
        self._pace = 0.0
        self._empty_s = self._timed_s = -inf  # when the link last was, and was last timed
        self._turn_s = LINK_QUEUE_S  # of any turn
        self._busy_from_s: float | None = None  # up to when `busy_s` is counted, while it grows
        # The sample that is being taken, and the best ones of this period and the last.
        self._sample_bytes, self._sample_from_s = 0, 0.0
        self._best = [0.0, self.rate]
        self._period_from_s = 0.0
        self.moved_bytes = 0  # in all; the caller counts them
        self.may_be_held_back = False  # by a replica's link, so a low rate says nothing of this one
        self._proof_from = 0, 0.0  # `moved_bytes` and `busy_s`
        self._proofs = deque[float](maxlen=PROOFS)  # rates
        self._proven_rate = 0.0  # unlike `rate`, it is seldom more than the link can carry
        self.resize(0.0, Demand())

    def detour_s(self, round_trip_s: float) -> float:
        """How much longer that round trip is than the nearest peer's. It is no wait in a queue."""
        return max(round_trip_s - self.ceiling.least_round_trip_s, 0.0)

    def granted(self, detour_s: float) -> None:
        """The window is for the paths that the turns take."""
        self._detour_s += (detour_s - self._detour_s) * SMOOTHING

    def lapse_s(self, detour_s: float) -> float:
        return LAPSE * (self._turn_s + max(detour_s - self._detour_s, 0.0)) + LINK_QUEUE_S

    def limit_s(self, detour_s: float) -> float:
        """A turn that takes longer has met too long a queue."""
        return max(self.ceiling.limit_s + UNEVEN_PATH * detour_s, 2 * self._queue_s)

    @property
    def needs_two_turns(self) -> bool:
        """One on the link while the next is asked for, even if that is more than the ceiling."""
        return self.ceiling.least_round_trip_s + self._detour_s > SECOND_TURN_GAIN * self._turn_s

    def begin(self, now: float) -> None:
        self._busy_from_s = self._empty_s = now

    def should_drain(self, now: float) -> bool:
        turns = TURNS_BEFORE_DRAINING * len(self._round_trips_s)
        return self._busy_from_s is not None and now - self._empty_s > turns * self._turn_s

    def rest(self, now: float) -> None:
        self._count_time(now)
        self._busy_from_s = None

    def spare_s(self, size_bytes: int, took_s: float) -> float:
        """How much of this time the link has shown that it does not need for so many bytes."""
        return max(took_s - size_bytes / self._proven_rate, 0) if self._proven_rate else 0

    def arrived(
        self,
        size_bytes: int,
        flying_bytes: int,
        took_s: float,
        detour_s: float,
        lapsed: bool,
        elsewhere: bool,
    ) -> None:
        """`elsewhere`: whatever the turn has waited for, it was not this link."""
        self.ceiling.arrived(flying_bytes, 0 if elsewhere else took_s, self.limit_s(detour_s))
        self._turn_s = smoothed_s(self._turn_s, took_s)
        if flying_bytes == size_bytes >= self.turn_bytes / 2:
            self._paces.append((took_s - self._round_trip_s - detour_s) / size_bytes)
            self._pace = max(min(self._paces), 0.0)
        if not lapsed:
            self._sample_bytes += size_bytes
        # On an uneven path the samples show only the window. But no turn is faster than its link,
        # unless it came alone and a shaper let it through.
        if flying_bytes > size_bytes and took_s > 0:
            self._best[0] = max(self._best[0], size_bytes / took_s)

    def slowed(self, took_s: float) -> None:
        """Several replicas' turns are late, and none has passed them, so this is now the usual
        time. Were it learned little by little, turn after turn would lapse and make room for more,
        and the link would never seem full."""
        self._turn_s = max(self._turn_s, min(took_s, LINK_MEMORY_S))

    def wants_round_trip(self, now: float) -> bool:
        """Ask when the link is empty. If so, the caller times one and gives it to `echoed`."""
        wanted = now - self._timed_s >= TICK_S
        self._timed_s = now if wanted else self._timed_s
        return wanted

    def echoed(self, took_s: float, round_trip_s: float = 0.0) -> None:
        """`round_trip_s` is the least that its path has."""
        self.ceiling.echoed(took_s, self._timed_s)
        self._round_trips_s.append(max(took_s - self.detour_s(round_trip_s), 0.0))
        self._round_trip_s = median_low(self._round_trips_s)

    def resize(
        self, wait_s: float, demand: "Demand", least_bytes: float = 0, is_tight: bool = False
    ) -> None:
        """`wait_s` is how long the queue is, and `least_bytes` the smallest window. One that
        `is_tight` gets no slack."""
        queue_s, ceiling_bytes = LINK_QUEUE_S * self.widening, self.ceiling.size_bytes
        if self.short_of_cores:  # ranks then wait for cores too, and each turn must be worth that
            core_wait_s = self._round_trip_s - 2 * LINK_QUEUE_S
            queue_s = max(queue_s, min(WIDE_CORE_WAITS * core_wait_s, WIDEST_S))
        longest_s = self.ceiling.limit_s + UNEVEN_PATH * self._detour_s
        self._queue_s, round_trip_s = queue_s, min(self._round_trip_s + self._detour_s, longest_s)
        flight_s = ROUND_TRIP_MARGIN * round_trip_s + queue_s  # the tight window
        # A stalled rank spoils some samples, and a window that shrank with them would stay small.
        known_rate = self._proven_rate if self.may_be_held_back else demand.full_rate
        self.rate = rate = max(*self._best, known_rate)
        turn_s = max(flight_s / TURNS_A_WINDOW, SHORTEST_TURN * LINK_QUEUE_S, WIDE_TURN * queue_s)
        most_bytes = max(LONGEST_TURN * LINK_QUEUE_S, queue_s) / self._pace if self._pace else inf
        turn_bytes = min(rate * turn_s, most_bytes, ceiling_bytes / 2)
        self.turn_bytes = max(int(turn_bytes), LEAST_TURN_BYTES)
        # One connection may be far slower than the link, which then needs several turns at once.
        if not self.gives_way:
            flight_s += ROUND_TRIP_MARGIN * self.turn_bytes * max(self._pace - 1 / rate, 0)
        if demand.overloaded:  # shedding keeps the queue short, however idle the link is
            wait_s = max(wait_s, 2 * SHORT_WAIT_S)
        long_s = (
            max(wait_s - LONG_QUEUE * SHORT_WAIT_S, 0) if demand.full_rate and not is_tight else 0
        )
        slack_s = min(SLACK * long_s, max(MOST_SLACK * flight_s, TICK_S))
        # The last turn that is granted goes beyond the window.
        window_bytes = min(rate * (flight_s + slack_s), ceiling_bytes - self.turn_bytes)
        self.window_bytes = int(max(window_bytes, least_bytes, self.turn_bytes))
        self.job_bytes = min(rate * flight_s, ceiling_bytes) * JOB_SHARE

    def look(self, now: float) -> None:
        """Call it between batches of input. Arrivals bunch up while the node is busy, so a sample
        must span several windows to say anything of the link."""
        self._count_time(now)
        self._prove_rate()
        took_s = self.busy_s - self._sample_from_s
        enough = self._sample_bytes >= 2 * self.window_bytes or took_s >= LINK_MEMORY_S / 4
        if not (enough and took_s and self._sample_bytes):
            return
        sample = self._sample_bytes / took_s
        self._best[0] = max(self._best[0], sample)
        self._sample_bytes, self._sample_from_s = 0, self.busy_s
        if self.busy_s - self._period_from_s >= LINK_MEMORY_S / 2:
            self._best, self._period_from_s = [0.0, self._best[0]], self.busy_s

    def _prove_rate(self) -> None:
        from_bytes, from_s = self._proof_from
        if self.busy_s - from_s < PROOF_S:
            return
        self._proof_from = self.moved_bytes, self.busy_s
        rate = (self.moved_bytes - from_bytes) / (self.busy_s - from_s)
        if rate > self._proven_rate or not self.may_be_held_back:
            self._proofs.append(rate)
            self._proven_rate = max(self._proofs)

    def _count_time(self, now: float) -> None:
        if self._busy_from_s is not None:
            self.busy_s += now - self._busy_from_s
            self._busy_from_s = now


class _Period(NamedTuple):
    offered_bytes: int
    largest_bytes: int  # of the jobs among those
    moved_bytes: int
    busy_s: float
    took_s: float
    by_tenant: dict[bytes, int]


class Demand:
    """Whether the link is full, and whether more is offered than it can ever move."""

    def __init__(self) -> None:
        self.full_rate = 0.0  # bytes a second, if it has been full, or overloaded, for a period
        self.overloaded = False
        self._flooded = False  # at some time in this overload
        self._periods: deque[_Period] = deque(maxlen=OVERLOAD_PERIODS)
        self._offered_bytes = self._largest_bytes = self._moved_bytes = 0
        self._by_tenant: dict[bytes, int] = {}  # of those offered
        self._period_from_s = self._busy_from_s = 0.0
        self.had_room = False  # at the last look. The next then begins afresh, however late it is

    @property
    def is_proven(self) -> bool:
        """Whether `full_rate` can show an overload. The window gets its slack only after the first
        period, so that period's rate may be the window's and not the link's."""
        return len(self._periods) > 1

    @property
    def by_tenant(self) -> Counter[bytes]:
        """The bytes that each has offered in the periods in which the link was full."""
        offered = Counter[bytes]()
        for period in self._periods:
            offered.update(period.by_tenant)
            offered[b""] += period.offered_bytes - sum(period.by_tenant.values())
        return +offered

    def offered(self, size_bytes: int, tenant: bytes = b"") -> None:
        if tenant:
            self._by_tenant[tenant] = self._by_tenant.get(tenant, 0) + size_bytes
        self._offered_bytes += size_bytes
        self._largest_bytes = max(self._largest_bytes, size_bytes)

    def leave_out(self, tenant: bytes) -> None:
        """Judge again, as if that tenant had offered nothing."""
        self._offered_bytes -= self._by_tenant.pop(tenant, 0)
        for at, period in enumerate(list(self._periods)):
            rest_bytes = period.offered_bytes - period.by_tenant.pop(tenant, 0)
            self._periods[at] = period._replace(offered_bytes=rest_bytes)
        self.overloaded = self._flooded = self._flooded and self._is_flooded()

    def moved(self, size_bytes: int) -> None:
        self._moved_bytes += size_bytes

    def look(self, full: bool, queued_bytes: int, busy_s: float, now: float) -> bool:
        """Whether a flood has just been recognised. `busy_s` is that of the `Path`."""
        was_flooded = self._flooded
        if self.is_proven:
            self.overloaded |= queued_bytes > JAM * LONGEST_WAIT_S * self.full_rate > 0
        if (not full or self.had_room) and not self.overloaded:
            # A period counts only if somebody waited all through it, or shedding saw to that.
            self.had_room, self.full_rate = not full, 0.0
            self._periods.clear()
        elif (took_s := now - self._period_from_s) >= LINK_MEMORY_S:
            sizes = self._offered_bytes, self._largest_bytes, self._moved_bytes
            times_s = busy_s - self._busy_from_s, took_s
            self._periods.append(_Period(*sizes, *times_s, self._by_tenant))
            self._review(queued_bytes)
        else:
            return False
        self._offered_bytes = self._largest_bytes = self._moved_bytes = 0
        self._period_from_s, self._busy_from_s, self._by_tenant = now, busy_s, {}
        return self._flooded and not was_flooded

    def _review(self, queued_bytes: int) -> None:
        # A period in which the node stood still, or its link was idle, says nothing of the link.
        busy = [each for each in self._periods if each.busy_s > each.took_s / 2]
        self.full_rate = max([each.moved_bytes / each.busy_s for each in busy], default=0.0)
        if not self.full_rate:
            self.overloaded = self._flooded = False
            return
        wait_s, flooded = queued_bytes / self.full_rate, self._is_flooded()
        goes_on = self.overloaded and (wait_s > SHORT_WAIT_S or self._is_too_much())
        self.overloaded = flooded or goes_on
        self._flooded = flooded or (self._flooded and self.overloaded)

    def _is_flooded(self) -> bool:
        """Whether far too much is offered, period after period. The largest job of each is left
        out, so that one long job does not look like a flood."""
        loads = [
            (each.offered_bytes - each.largest_bytes) / (self.full_rate * each.took_s)
            for each in self._periods
            if each.moved_bytes
        ]
        lasting = len(loads) == OVERLOAD_PERIODS and min(loads) > OVERLOAD
        return lasting or (len(loads) >= 2 and min(loads[-2:]) > 2 * OVERLOAD)

    def _is_too_much(self) -> bool:
        latest = [period[:-1] for period in self._periods][-2:]
        offered_bytes, _, moved_bytes, busy_s, took_s = map(sum, zip(*latest, strict=True))
        return bool(offered_bytes * busy_s > moved_bytes * took_s)
