"""Who may use one direction of a node's link, and when. Pure: no I/O and no clock.

The node alone sees all the traffic on its link, so it hands out *turns*: leave for one rank to move
a few slices. It keeps little more than a round trip of them in flight. Slices then wait here, where
they can be put in order, and not in a switch, where questions and verdicts would wait behind them.

A *job* is all ranks' transfers for one operation, which ends only with the last of them. The job
that is due first is served first, and its ranks take turns. A job is due some multiple of its own
time on the link after it came, so a short one passes a long one, and none waits for ever. It leaves
part of the window to the next jobs, or a replica whose own link is slow would slow all others.
Where such links are seen to be the limit, each replica also has a ceiling of its own. The jobs of a
tenant that floods the link are due after all others; see `yielding.py`.

journal/links.md has the alternatives and their figures.
"""

from bisect import bisect
from collections import OrderedDict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf, log2
from operator import attrgetter

from kvpact.health.pace import SlowFrames
from kvpact.node.link.gauges import LEAST_TURN_BYTES, LONG_QUEUE, Demand, Path
from kvpact.node.link.hosts import Hosts
from kvpact.node.link.replica_links import ReplicaLink, ReplicaLinks
from kvpact.node.link.yielding import Yielding
from kvpact.protocol.messages import TICKETS, Job
from kvpact.timing import (
    LINK_MEMORY_S,
    LONGEST_QUEUE_S,
    LONGEST_WAIT_S,
    SHORT_WAIT_S,
    TICK_S,
)

# A chat whose last request was shed has nothing to reload, so overload sheds conversations and not
# calls. Each job has a *ticket*, a priority that is the same for all of a conversation's offloads.
# The lower the ticket, the longer the job may wait. So the queue grows until it keeps out just as
# many tickets as the link cannot serve. These two are fractions of SHORT_WAIT_S.
LAST_WAIT = 0.2  # for the highest ticket
WAIT_A_HALVING = 0.4  # more for a ticket that is half as high
# Somebody waits for a reload, so under overload it queues for only this share of its own time. One
# that needs room on several nodes at once would then seldom find it, and so may wait far longer.
RELOAD_WAIT = 0.2
TURNS_A_LEAD = 4  # for so many turns of offloads in flight, reloads get one more
FOLLOWER_SHARE = 0.5  # so low that the two directions cannot keep each other from shrinking
OVERLOADED_FOLLOWER_SHARE = 0.9  # or a link that sheds offloads would idle beside its reloads
GIVING_WAY = 1 / 4  # of the time at most, or a fast link that is often asked would never fill
MAX_JUDGED = 4096  # jobs that are remembered for the ranks that have yet to ask
IDLE = 0.3  # of a turn's time; if the link had so much to spare, the turn waited elsewhere
LAST_BYTES = 1 << 50  # a job that yields is due so much later, which is after all that do not

_due = attrgetter("due_bytes")


def _fair_wait_s(ticket: int) -> float:
    """The longest that a job may wait under overload."""
    return SHORT_WAIT_S * (LAST_WAIT + WAIT_A_HALVING * log2(TICKETS / ticket))


@dataclass(slots=True, eq=False)
class _Job:
    name: bytes
    due_bytes: float  # when `_granted_bytes` reaches this; no guess at the rate upsets the order
    ticket: int
    link: ReplicaLink
    queued_bytes: int  # not yet granted, those of ranks that have yet to ask included
    tenant: bytes = b""
    came_s: float = 0.0
    yields: bool = False
    flying_bytes: int = 0
    waiting: "deque[Transfer]" = field(default_factory=deque)  # that want another turn
    transfers: int = 0  # that have not ended
    lapsed: int = 0  # turns
    # The slices of each turn. All ranks are cut alike, so the index decides once for them all.
    cuts: list[int] = field(default_factory=list)


@dataclass(slots=True, eq=False)
class Rank:
    """One client. Its turns end in order, so while one is late, any further one would be too."""

    lapsed: int = 0  # turns


@dataclass(slots=True, eq=False)
class Transfer:
    """One rank's slices for one operation on this node."""

    slices: int
    slice_bytes: int
    most_slices: int  # in a turn
    on_turn: "Callable[[Turn], None]"
    on_shed: Callable[[], None]  # before its first turn; it must then be removed
    rank: Rank = field(default_factory=Rank)
    round_trip_s: float = 0.0  # the least to that rank's machine
    granted: int = 0  # slices
    rounds: int = 0  # turns so far
    turns: "deque[Turn]" = field(default_factory=deque)  # that have not ended, the oldest first
    job: _Job | None = None  # None once it has ended


@dataclass(slots=True, eq=False)
class Turn:
    transfer: Transfer
    start: int  # its first slice among the transfer's
    slices: int
    size_bytes: int
    flying_bytes: int  # on the link when it was granted, its own included
    granted_s: float
    timed: bool  # the link is empty, so a round trip is to be timed before its slices go
    lapsed: bool = False  # it is so late that the link has been given to others
    replica_bytes: int = 0  # as `flying_bytes`, but on its replica's link
    moved_bytes: int = 0  # the path's, when it was granted
    detour_s: float = 0.0  # as in `Path`


class Turns:
    def __init__(self, stretch: float, leads: "Turns | None" = None) -> None:
        """A job is due `stretch` times its own time on the link after it came. `leads` is the
        link's other direction, if this one is to go first where they are in each other's way."""
        self.path = Path()
        self.hosts: Hosts = leads.hosts if leads else Hosts()
        self.slow_frames = SlowFrames()
        self.shed_jobs = 0
        self.jobs: dict[bytes, _Job] = {}  # by name, until their last transfer ends
        self.yielding = Yielding()
        self._stretch = stretch
        self._leads = self._opposite = leads
        if leads:
            leads._opposite = self
        self._demand = Demand()
        self._queue: list[_Job] = []  # those with a transfer that wants a turn, by `due_bytes`
        self._queued_bytes = self._granted_bytes = 0
        self._yielding_bytes = 0  # of the queued ones
        self._crowded_s: float | None = None  # when it last was, if lately
        self._slow_s = -inf  # when a recent slow frame ended
        self._flying: OrderedDict[Turn, None] = OrderedDict()  # not lapsed; the oldest first
        self._flying_bytes = 0
        self._resize_s = -inf  # when the window is next worked out, if no turn ends before
        self._gave_way_s = -inf
        self._arrived_from_s = -inf  # when the latest turn to arrive in time was granted
        self._replicas = ReplicaLinks()
        self._judged: OrderedDict[bytes, bool] = OrderedDict()  # by name: whether it was shed

    @property
    def wait_s(self) -> float:
        """How long the link needs for all that is queued."""
        return self._queued_bytes / (self._demand.full_rate or self.path.rate)

    @property
    def overloaded(self) -> bool:
        return self._demand.overloaded

    def wait_for_s(self, tenant: bytes) -> float:
        """As `wait_s`, without the jobs that would yield to one of that tenant."""
        if not self._queued_bytes:
            return 0.0
        if not self._yielding_bytes or self.yielding.floods(tenant):
            return self.wait_s
        return self.wait_s * (1 - self._yielding_bytes / self._queued_bytes)

    @property
    def is_jammed(self) -> bool:
        """Whether it is overloaded, and shedding has not kept short the queue of the jobs that do
        not yield."""
        return self._is_overloaded_for(b"") and self.wait_for_s(b"") > SHORT_WAIT_S

    @property
    def unasked_bytes(self) -> int:
        """How much one rank may have in flight without a turn, which saves it a round trip."""
        return 0 if self._queue or self._crowded_s is not None else self.path.turn_bytes

    def crowded(self, since_s: float, now: float) -> None:
        """A frame has been slow to arrive. Slices that need no turn may have made a queue, and
        nothing measures them, so for a while all need one. But a queue lasts. One delay may
        be the node's own, however long, and turns would add to its work just when it is behind."""
        lasts = 0 <= since_s - self._slow_s < LINK_MEMORY_S
        if not 0 <= now - self._slow_s < LINK_MEMORY_S / 2:
            self._slow_s = now
        if lasts and not self.path.short_of_cores:  # or else the queue is for those
            self._crowded_s = now

    def give_way(self, now: float) -> None:
        """A request has come. A job that is copied on many cores leaves it some for a moment."""
        if now - self._gave_way_s > TICK_S / GIVING_WAY:
            self._gave_way_s = now

    def echoed(self, took_s: float, now: float, round_trip_s: float = 0.0) -> None:
        """Both directions have the same path, and the other may never have seen it empty."""
        self.path.echoed(took_s, round_trip_s)
        if self._opposite:
            self._opposite.path.ceiling.echoed(took_s, now)

    def is_moving(self, name: bytes) -> bool:
        """Whether the job waits for nothing but the link."""
        if (job := self.jobs.get(name)) is None or job.lapsed:
            return False
        return not any(transfer.rank.lapsed for transfer in job.waiting)

    def sheds(self, asked: Job) -> bool:
        """Whether a new job would wait longer than the node or the caller allows. If so, it is
        shed for all its ranks."""
        if self._judged.get(asked.name):
            return True
        if hopeless := self._is_hopeless(asked):
            self._demand.offered(asked.size_bytes)
            self.yielding.count(asked, is_ahead=False)
        if hopeless or self.overloaded:
            self._note(asked.name, hopeless)
        return hopeless

    def add(self, transfer: Transfer, asked: Job, now: float) -> bool:
        """False if the job is shed. What is decided when its first rank asks holds for all."""
        if (job := self.jobs.get(asked.name)) is None or self._judged.get(asked.name):
            if self.sheds(asked):
                return False
            link = self._replicas.of(asked.replica)
            job = _Job(asked.name, self._due_bytes(asked), asked.ticket, link, asked.size_bytes)
            self.jobs[job.name], self._resize_s = job, now
            self._demand.offered(asked.size_bytes)
            self._queued_bytes += asked.size_bytes
            job.tenant, job.came_s = asked.tenant, now
            job.yields = self.yielding.yields(asked.tenant)
            self._yielding_bytes += job.yields * asked.size_bytes
            self.yielding.count(asked, is_ahead=not job.yields)
        transfer.job = job
        job.transfers += 1
        self._line_up(transfer, job)
        return True

    def ended(self, turn: Turn, now: float, moved: bool = True) -> None:
        """The turn's slices have arrived, or else, without `moved`, none were sent."""
        transfer, job = turn.transfer, turn.transfer.job
        if job is None:
            return
        self._resize_s = now
        if moved:
            self._measure(turn, job.link, now)
        transfer.turns.remove(turn)
        job.link.forget(turn)
        self._forget(turn, job, now)
        if not transfer.turns and transfer.granted == transfer.slices:
            self.remove(transfer, now)

    def cut_short(self, transfer: Transfer, now: float) -> None:
        """The transfer wants no more turns. Those that it has fill the link until they end."""
        if (job := transfer.job) is None or not transfer.turns:
            return self.remove(transfer, now)
        if left := transfer.slices - transfer.granted:
            self._leave_line(transfer, job)
            self._count_off(job, left * transfer.slice_bytes)
            transfer.slices = transfer.granted

    def remove(self, transfer: Transfer, now: float) -> None:
        """The transfer wants no more turns, and will not end those that it has."""
        job, transfer.job = transfer.job, None
        if job is None:
            return
        while transfer.turns:
            job.link.forget(turn := transfer.turns.pop())
            self._forget(turn, job, now)
        if transfer.granted < transfer.slices:
            self._leave_line(transfer, job)
        job.transfers -= 1
        if not job.transfers:
            del self.jobs[job.name]
            self._count_off(job, job.queued_bytes)

    def advance(self, now: float) -> float:
        """Grant what fits. Call it after each batch of input, and again within the time given."""
        if self._crowded_s is not None and now - self._crowded_s > LINK_MEMORY_S:
            self._crowded_s = None
        if not (self.jobs or self._demand.full_rate):
            if not self._demand.had_room:
                self._demand.look(False, 0, self.path.busy_s, now)
            return inf
        path, flying = self.path, self._flying
        path.look(now)
        if now >= self._resize_s:
            self._resize_s, path.gives_way = now + LONGEST_QUEUE_S, now - self._gave_way_s < TICK_S
            # A window with slack would make all others wait for the sake of a flood.
            wait_s = self.wait_for_s(b"")
            is_tight = self._yielding_bytes > 0 and wait_s < LONG_QUEUE * SHORT_WAIT_S
            path.resize(wait_s, self._demand, self._least_window_bytes(), is_tight)
        while flying and self._lapses_in_s(turn := next(iter(flying)), now) <= 0:
            assert turn.transfer.job
            self._forget(turn, turn.transfer.job, now)
            turn.lapsed = True
            turn.transfer.job.lapsed += 1
            turn.transfer.rank.lapsed += 1
        if self.yielding.has_new_flood:
            self._put_flood_last()
        if self._yielding_bytes:
            self._end_long_yields(now)
        while (chosen := self._choose(now)) and self._has_room(chosen[0], now):
            self._grant(*chosen, now)
        queued_bytes = self._queued_bytes
        if self._demand.full_rate:
            queued_bytes -= sum([job.queued_bytes for job in self._queue if self._is_apart(job)])
        if self.wait_s > LONGEST_WAIT_S / 2:  # one long job makes no overload
            sizes = [job.queued_bytes for job in self._queue if not self._is_apart(job)]
            queued_bytes -= max(sizes, default=0)
        was_overloaded = self.overloaded
        is_news = self._demand.look(chosen is not None, queued_bytes, path.busy_s, now)
        if others := self.yielding.others:
            is_full = chosen is not None and self._queued_bytes > self._yielding_bytes
            is_news |= others.look(is_full, queued_bytes - self._yielding_bytes, path.busy_s, now)
        if self.overloaded and not was_overloaded:
            self.yielding.overload_began()
        if is_news and self._demand.full_rate:
            self._thin_out()
            return 0
        if chosen:
            return max(self._lapses_in_s(next(iter(flying)), now), 0)
        return min([self._held_s(job, now) or inf for job in self._queue], default=inf)

    def _lapses_in_s(self, turn: Turn, now: float) -> float:
        return self.path.lapse_s(turn.detour_s) - (now - turn.granted_s)

    def _measure(self, turn: Turn, link: ReplicaLink, now: float) -> None:
        """Learn from a turn that has arrived."""
        path, replicas, took_s = self.path, self._replicas, now - turn.granted_s
        self._demand.moved(turn.size_bytes)
        if others := self.yielding.others:  # all of the link's rate is theirs if they want it
            others.moved(turn.size_bytes)
        replicas.arrived(link, min(turn.granted_s + turn.detour_s, now), now)
        path.moved_bytes += turn.size_bytes
        path.may_be_held_back = replicas.uneven and replicas.lone
        meanwhile_bytes = path.moved_bytes - turn.moved_bytes
        own_s = path.spare_s(min(turn.flying_bytes, meanwhile_bytes), took_s - turn.detour_s)
        link.arrived(turn.replica_bytes, took_s, own_s, path.limit_s(turn.detour_s))
        # One that lapsed while later ones passed it says nothing of the node's link.
        if not turn.lapsed or turn.granted_s >= self._arrived_from_s:
            # The link also seems idle if it has become slower, but the replicas are then even.
            elsewhere = replicas.uneven and path.spare_s(meanwhile_bytes, took_s) > IDLE * took_s
            path.arrived(
                turn.size_bytes, turn.flying_bytes, took_s, turn.detour_s, turn.lapsed, elsewhere
            )
            if turn.lapsed and any(j.lapsed and j.link is not link for j in self.jobs.values()):
                path.slowed(took_s)
        if not turn.lapsed:
            self._arrived_from_s = max(self._arrived_from_s, turn.granted_s)

    def _is_overloaded_for(self, tenant: bytes) -> bool:
        return self.overloaded and not self.yielding.spares(tenant)

    def _is_apart(self, job: _Job) -> bool:
        """Whether the job waits for its replica's link, so that others need not wait for it."""
        return self._replicas.uneven and job.link.is_the_limit

    def _held_s(self, job: _Job, now: float) -> float:
        """For how long at most the job must wait for its replica's link."""
        return job.link.full_for_s(now) if self._replicas.uneven else 0

    def _least_window_bytes(self) -> float:
        """A turn waits in the queues of both directions, so their rates are as their windows."""
        if not (self._opposite and (flying_bytes := self._opposite._flying_bytes)):
            return 0
        turn_bytes = self._opposite.path.turn_bytes
        if not self._leads:
            share = OVERLOADED_FOLLOWER_SHARE if self.overloaded else FOLLOWER_SHARE
            return share * (flying_bytes - turn_bytes)
        coarse = turn_bytes == LEAST_TURN_BYTES  # one more would take too long on so slow a link
        lead_bytes = flying_bytes // (TURNS_A_LEAD * turn_bytes) * turn_bytes
        if coarse:  # level, since the last turn goes beyond the window by half of itself on average
            lead_bytes = -turn_bytes // 2
        # Where both directions share one limit, the other falls to one turn.
        least_turns = 3 if self._leads.overloaded else 2
        return max(flying_bytes + lead_bytes, least_turns * self.path.turn_bytes)

    def _due_bytes(self, asked: Job) -> float:
        due_bytes = self._granted_bytes + self._stretch * asked.size_bytes
        if self.yielding.yields(asked.tenant):
            return due_bytes + LAST_BYTES
        return -inf if self._may_be_faster(asked) else due_bytes

    def _is_hopeless(self, asked: Job) -> bool:
        rate, leads = self._demand.full_rate, self._leads
        hurried = False
        if leads and len(leads.jobs) > 1 and not leads.yielding.spares(asked.tenant):
            # New runs avoid a long queue, so a flood may be known only to the replicas.
            hurried = leads.overloaded or (asked.flooded and leads.wait_s > SHORT_WAIT_S)
        if not (rate or hurried):  # only a link that has been full has shown how fast it is
            return False
        if self._may_be_faster(asked):
            return False
        if asked.flooded and not leads and self.wait_s > 2 * SHORT_WAIT_S:
            self._demand.overloaded = True  # or its queue would stay long, and be thinned out late
        place = bisect(self._queue, self._due_bytes(asked), key=_due)
        aside = self._queue[place:] + [job for job in self._queue[:place] if self._is_apart(job)]
        ahead_bytes = self._queued_bytes - sum([other.queued_bytes for other in aside])
        wait_s = ahead_bytes / (rate or self.path.rate)
        overloaded = self._is_overloaded_for(asked.tenant)
        if self._leads and (hurried or overloaded) and wait_s > LONGEST_QUEUE_S:
            most_bytes = RELOAD_WAIT * asked.size_bytes * asked.width**2
            if ahead_bytes > most_bytes:
                return True
        by_ticket = overloaded and asked.name not in self._judged
        longest_s = _fair_wait_s(asked.ticket) if by_ticket else LONGEST_WAIT_S
        longest_s = longest_s if self._demand.is_proven else inf
        return bool(rate) and wait_s > min(longest_s, asked.patience_s)

    def _may_be_faster(self, asked: Job) -> bool:
        """A long queue that is all one replica's, and the rate, may be those of its own link. Only
        another replica's turns can show that, so its job is let in, and goes first."""
        if self.wait_s < SHORT_WAIT_S or not self.jobs:
            return False
        link = next(iter(self.jobs.values())).link
        alone = all(job.link is link for job in self.jobs.values())
        if not alone or (other := self._replicas.of(asked.replica)) is link:
            return False
        # Turns that are late have yet to show in the usual time.
        return link.is_slower_than(other) or any(job.lapsed for job in self.jobs.values())

    def _thin_out(self) -> None:
        """A flood fills the queue before it is recognised. Judge those jobs again by their tickets,
        or they would keep every conversation out for seconds, even those that are to be served."""
        ahead_bytes = 0
        for job in list(self._queue):
            stays = job.cuts or self.yielding.spares(job.tenant)
            if stays or ahead_bytes / self._demand.full_rate <= _fair_wait_s(job.ticket):
                ahead_bytes += 0 if self._is_apart(job) else job.queued_bytes
            else:
                self._shed(job)

    def _put_flood_last(self) -> None:
        """The jobs that it has queued before it was known."""
        self.yielding.has_new_flood = False
        for job in self._queue:
            if not (job.yields or job.cuts) and self.yielding.yields(job.tenant):
                job.yields, job.due_bytes = True, job.due_bytes + LAST_BYTES
                self._yielding_bytes += job.queued_bytes
        self._queue.sort(key=_due)

    def _end_long_yields(self, now: float) -> None:
        """No job yields for ever. But if each then went ahead, a flood would take the link after
        all. So only one that has begun does, and the others are shed."""
        for job in [j for j in self._queue if j.yields and now - j.came_s > LONGEST_WAIT_S]:
            if job.cuts:
                self._yielding_bytes -= job.queued_bytes
                job.yields = False
                job.due_bytes = self._granted_bytes + self._stretch * job.queued_bytes
                self._queue.sort(key=_due)
            else:
                self._shed(job)

    def _shed(self, job: _Job) -> None:
        self._note(job.name, shed=True)
        for transfer in list(job.waiting):
            transfer.on_shed()

    def _note(self, name: bytes, shed: bool) -> None:
        self.shed_jobs += shed
        self._judged[name] = shed
        if len(self._judged) > MAX_JUDGED:
            self._judged.popitem(last=False)

    def _has_room(self, job: _Job, now: float) -> bool:
        path, turns = self.path, len(self._flying)
        if path.should_drain(now):
            return False
        if job.yields and turns and self._flying_bytes >= path.job_bytes:
            return False  # so that another tenant's job finds room at once
        if self._flying_bytes < path.window_bytes or turns != 1:
            return self._flying_bytes < path.window_bytes
        if not job.cuts:  # its turn shows whether the link is slow, or only the ranks so far
            return True
        fits = 2 * self._flying_bytes <= path.ceiling.size_bytes
        return (fits or path.needs_two_turns) and not self._can_stay_behind(job)

    def _can_stay_behind(self, job: _Job) -> bool:
        """With a second turn, offloads would be level with reloads that wait. Without it the link
        may idle, which is harmless only while little else is queued."""
        if self._leads or not (self._opposite and self._opposite._queue):
            return False
        return self._queued_bytes - job.queued_bytes < self.path.rate * LONG_QUEUE * SHORT_WAIT_S

    def _choose(self, now: float) -> tuple[_Job, Transfer] | None:
        first: tuple[_Job, Transfer] | None = None
        share_bytes = self.path.job_bytes
        for job in self._queue:
            if job.yields and first and not first[0].yields:
                break
            if self._held_s(job, now):
                continue
            transfer: Transfer | None = job.waiting[0]
            if job.waiting[0].rank.lapsed:  # it gets no more turns until it goes on
                transfer = next((each for each in job.waiting if not each.rank.lapsed), None)
            if transfer and job.flying_bytes < share_bytes:
                return job, transfer
            if transfer and not first:
                first = job, transfer
        return first

    def _grant(self, job: _Job, transfer: Transfer, now: float) -> None:
        if transfer.rounds == len(job.cuts):
            turn_bytes = self.path.turn_bytes
            if self._replicas.uneven:
                turn_bytes = min(turn_bytes, job.link.turn_bytes)
            job.cuts.append(max(1, turn_bytes // transfer.slice_bytes))
        left = transfer.slices - transfer.granted
        slices = min(job.cuts[transfer.rounds], transfer.most_slices, left)
        size_bytes = slices * transfer.slice_bytes
        timed = not self._flying and self.path.wants_round_trip(now)
        self._flying_bytes += size_bytes
        self._granted_bytes += size_bytes
        turn = Turn(transfer, transfer.granted, slices, size_bytes, self._flying_bytes, now, timed)
        turn.detour_s = self.path.detour_s(transfer.round_trip_s)
        self.path.granted(turn.detour_s)
        job.link.granted(turn, size_bytes, now)
        turn.replica_bytes, turn.moved_bytes = job.link.flying_bytes, self.path.moved_bytes
        transfer.granted += slices
        transfer.rounds += 1
        transfer.turns.append(turn)
        if slices == left:
            self._leave_line(transfer, job)
        else:
            job.waiting.remove(transfer)
            job.waiting.append(transfer)
        self._count_off(job, turn.size_bytes)
        if not self._flying:
            self.path.begin(now)
        self._flying[turn] = None
        job.flying_bytes += turn.size_bytes
        transfer.on_turn(turn)

    def _count_off(self, job: _Job, size_bytes: int) -> None:
        counted_bytes = min(size_bytes, job.queued_bytes)
        job.queued_bytes -= counted_bytes
        self._queued_bytes -= counted_bytes
        self._yielding_bytes -= job.yields * counted_bytes

    def _line_up(self, transfer: Transfer, job: _Job) -> None:
        if not job.waiting:
            self._queue.insert(bisect(self._queue, job.due_bytes, key=_due), job)
        job.waiting.appendleft(transfer)  # the others are ahead of it

    def _leave_line(self, transfer: Transfer, job: _Job) -> None:
        job.waiting.remove(transfer)
        if not job.waiting:
            self._queue.remove(job)

    def _forget(self, turn: Turn, job: _Job, now: float) -> None:
        if turn.lapsed:
            job.lapsed -= 1
            turn.transfer.rank.lapsed -= 1
            return
        del self._flying[turn]
        self._flying_bytes -= turn.size_bytes
        job.flying_bytes -= turn.size_bytes
        if not self._flying:
            self.path.rest(now)
