"""What a node measures of one direction of its link. Pure: no I/O and no clock.

Nothing here is a setting. Sizes follow the speed that the link has shown, so the rules mean the
same on 200 Gb/s as on a thousandth of that.
"""

from collections import deque
from math import inf
from statistics import fmean, median_low

from kvpact.timing import LINK_MEMORY_S, LINK_QUEUE_S, SHORT_WAIT_S, TICK_S

TURNS_A_WINDOW = 3
JOB_SHARE = 0.5  # of the tight window; with more in flight, a job lets the next one go first
# A link that is kept full moves much the same all the time. If it often falls short of its best
# although jobs are waiting, then ranks are late with their turns, or their own links are the limit.
# The window then gets slack, which also has more jobs served at once.
# That delays every question, so it is done only while the queue is long.
MOST_SLACK = 10.0  # times LINK_QUEUE_S
LONG_QUEUE = 0.25  # of SHORT_WAIT_S
SHORT_OF_BEST = 0.92
MORE_SLACK, LESS_SLACK = 1.15, 0.95  # at each look; they balance when one in four falls short
FADING = 0.997  # of the best, at each look
LEAST_TURN_BYTES = 64 << 10  # a turn costs about as much CPU as copying this
# Where cores are the limit, slices wait in their own sockets, and not in the way of questions.
# Short turns then gain nothing, and each costs CPU.
TURN_STRETCH = 8  # times LINK_QUEUE_S
ROUND_TRIP_MARGIN = 1.25
JITTER_MARGIN = 2.5  # the slow round trips count as up to so many times the mean
ROUND_TRIP_SAMPLES = 16
# A round trip shows only on an empty link. One that is never empty is let run dry after so many
# turns' time for each sample in hand: soon at first, and later at a cost of under 1%.
TURNS_BEFORE_DRAINING = 8
SMOOTHING = 1 / 8  # the weight of a new sample in a mean
OUTLIER = 4  # a sample counts as no more than this many times the usual, since a rank may pause
LAPSE = 2  # a turn that takes this many times as long as usual is not waited for
OVERLOAD = 1.5  # times what moves is offered ...
OVERLOAD_PERIODS = 3  # ... in so many periods in a row. Chance alone seldom does that.


class Path:
    """The link's speed and round trip, and from those how much should be in flight."""

    def __init__(self) -> None:
        self.rate = TURNS_A_WINDOW * LEAST_TURN_BYTES / LINK_QUEUE_S  # bytes a second, at its best
        self.short_of_cores = False  # set by the caller
        self.window_bytes = self.turn_bytes = 0
        self.job_bytes = 0.0  # a job with this much in flight lets the next one go first
        self.lapse_s = 0.0
        self.busy_s = 0.0  # in all: the time with a turn in flight
        # To a rank and back, with no slice of this direction in the way.
        self._round_trips_s = deque([0.0], maxlen=ROUND_TRIP_SAMPLES)
        self._empty_s = self._timed_s = -inf  # when the link last was, and was last timed
        self._turn_s = LINK_QUEUE_S  # of any turn
        self._last_turn_s = 0.0
        self._busy_from_s: float | None = None  # up to when `busy_s` is counted, while it grows
        self._slack, self._queue_is_long = 1.0, False
        # While jobs have had to wait: what has moved since the last look, and the best rate.
        self._full_bytes, self._full_s, self._full_best = 0, 0.0, 0.0
        self._full_from_s: float | None = None  # up to when `_full_s` is counted, while it grows
        # The sample that is being taken, and the best ones of this period and the last.
        self._sample_bytes, self._sample_from_s = 0, 0.0
        self._best = [0.0, self.rate]
        self._period_from_s = 0.0
        self._resize()

    def begin(self, now: float) -> None:
        self._busy_from_s = self._empty_s = now

    def should_drain(self, now: float) -> bool:
        turns = TURNS_BEFORE_DRAINING * len(self._round_trips_s)
        return self._busy_from_s is not None and now - self._empty_s > turns * self._turn_s

    def rest(self, now: float) -> None:
        self._count_time(now)
        self._busy_from_s = None

    def arrived(self, size_bytes: int, took_s: float, lapsed: bool) -> None:
        usual_s, self._last_turn_s = self._turn_s, took_s
        self._turn_s += (min(took_s, OUTLIER * (usual_s + LINK_QUEUE_S)) - usual_s) * SMOOTHING
        if self._full_from_s is not None:
            self._full_bytes += size_bytes
        if not lapsed:
            self._sample_bytes += size_bytes
        else:
            self._resize()

    def wants_round_trip(self, now: float) -> bool:
        """Ask when the link is empty. If so, the caller times one and gives it to `echoed`."""
        wanted = now - self._timed_s >= TICK_S
        self._timed_s = now if wanted else self._timed_s
        return wanted

    def echoed(self, took_s: float) -> None:
        self._round_trips_s.append(took_s)
        self._resize()

    def look(self, now: float) -> None:
        """Call it between batches of input. Arrivals bunch up while the node is busy, so a sample
        must span several windows to say anything of the link."""
        self._count_time(now)
        took_s = self.busy_s - self._sample_from_s
        enough = self._sample_bytes >= 2 * self.window_bytes or took_s >= LINK_MEMORY_S / 4
        if not (enough and took_s and self._sample_bytes):
            return
        sample = self._sample_bytes / took_s
        self._best[0] = max(self._best[0], sample)
        self._sample_bytes, self._sample_from_s = 0, self.busy_s
        self.rate = max(self._best)
        if self.busy_s - self._period_from_s >= LINK_MEMORY_S / 2:
            self._best, self._period_from_s = [0.0, self._best[0]], self.busy_s
        self._resize()

    def note_room(self, full: bool, wait_s: float, now: float) -> None:
        """`full` says that a job has to wait for the window, and `wait_s` how long the queue is."""
        if self._full_from_s is not None:
            self._full_s += now - self._full_from_s
        self._full_from_s = now if full else None
        self._queue_is_long = wait_s > LONG_QUEUE * SHORT_WAIT_S
        if self._full_s < max(LINK_MEMORY_S / 8, 4 * self._turn_s):
            return
        rate, self._full_bytes, self._full_s = self._full_bytes / self._full_s, 0, 0.0
        short = rate < SHORT_OF_BEST * self._full_best and self._queue_is_long
        change = MORE_SLACK if short else LESS_SLACK
        self._slack = min(max(self._slack * change, 1.0), MOST_SLACK)
        # One lucky look must not set a mark that the link cannot keep up.
        self._full_best = max(self._full_best * FADING, (self._full_best + 3 * rate) / 4)
        self._resize()

    def _count_time(self, now: float) -> None:
        if self._busy_from_s is not None:
            self.busy_s += now - self._busy_from_s
            self._busy_from_s = now

    def _resize(self) -> None:
        trip_s = median_low(self._round_trips_s)
        if self._queue_is_long:
            # Where round trips vary, turns in order wait for the slow ones. A window that fitted
            # only the usual trip would make the link look slower with every sample.
            trips_s = [min(each_s, LAPSE * self._turn_s) for each_s in self._round_trips_s]
            trip_s = max(trip_s, min(max(trips_s), JITTER_MARGIN * fmean(trips_s)))
        queue_s = LINK_QUEUE_S * (TURN_STRETCH if self.short_of_cores else 1)
        flight_s = ROUND_TRIP_MARGIN * trip_s + queue_s
        tight_bytes = self.rate * flight_s
        self.window_bytes = int(tight_bytes + self.rate * (self._slack - 1) * LINK_QUEUE_S)
        self.job_bytes = tight_bytes * JOB_SHARE
        # Turns that lapse say nothing of the rate, so on a slow link it may be far too high.
        most_bytes = self.turn_bytes if self._last_turn_s > LINK_MEMORY_S / 8 else inf
        self.turn_bytes = max(int(min(tight_bytes / TURNS_A_WINDOW, most_bytes)), LEAST_TURN_BYTES)
        self.lapse_s = LAPSE * self._turn_s + LINK_QUEUE_S


class Demand:
    """Whether the link is full, and whether far more is offered than it moves."""

    def __init__(self) -> None:
        self.full_rate = 0.0  # bytes a second, if it was full for all of the last period
        self.overloaded = False
        self._periods: deque[tuple[int, int]] = deque(maxlen=OVERLOAD_PERIODS)  # offered, moved
        self._offered_bytes = self._moved_bytes = 0
        self._period_from_s = 0.0
        self._had_room = False  # when it was last looked at

    def offered(self, size_bytes: int) -> None:
        self._offered_bytes += size_bytes

    def moved(self, size_bytes: int) -> None:
        self._moved_bytes += size_bytes

    def look(self, full: bool, now: float) -> None:
        if not full or self._had_room:
            # A period counts only if somebody waited all through it.
            self._had_room, self.full_rate, self.overloaded = not full, 0.0, False
            self._periods.clear()
        elif (took_s := now - self._period_from_s) >= LINK_MEMORY_S:
            periods = self._periods
            periods.append((self._offered_bytes, self._moved_bytes))
            # A period in which the node stood still says nothing of its link.
            self.full_rate = max(moved for _, moved in periods) / took_s
            if self.overloaded:
                self.overloaded = sum(offered - moved for offered, moved in periods) > 0
            elif len(periods) == OVERLOAD_PERIODS:
                self.overloaded = all(offered > OVERLOAD * moved for offered, moved in periods)
        else:
            return
        self._offered_bytes = self._moved_bytes = 0
        self._period_from_s = now
