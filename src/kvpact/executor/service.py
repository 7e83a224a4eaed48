"""An executor. It joins the scheduler's rings, the peers, the agreement and the store.

It has no loop, clock or socket of its own. `process.py` runs it on Linux, and the simulation runs
the same code.
"""

from collections.abc import Callable
from math import inf
from typing import Any, Protocol

from msgspec import msgpack, structs

from kvpact import crashpoints
from kvpact.agreement.log import LEADER
from kvpact.agreement.member import ContradictionError, Member
from kvpact.agreement.messages import (
    RUNNING,
    SETTLED,
    Append,
    Decided,
    Due,
    Event,
    Frozen,
    Held,
    Joined,
    Learned,
    Message,
    Offer,
    Report,
    Roster,
    Settled,
    Started,
    Tagged,
)
from kvpact.backends.base import Slots
from kvpact.executor.operations.layout import ShardLayout
from kvpact.executor.operations.life import Operations
from kvpact.executor.readiness import assess
from kvpact.executor.replica.break_log import BreakLog
from kvpact.executor.replica.health import SharedHealth
from kvpact.executor.replica.peers import Greeting, Leaving, PeerMessage, Peers
from kvpact.executor.replica.repeats import RepeatCount
from kvpact.executor.replica.roll_call import Present, RollCall
from kvpact.executor.replica.shortage import LoopUse
from kvpact.executor.replica.welcome import LoadNews
from kvpact.executor.scheduler import SchedulerLink
from kvpact.executor.transfer.log_exchange import LogCopy
from kvpact.executor.transfer.transfers import Transfers
from kvpact.executor.transfer.undecided import Comparison, Undecided
from kvpact.health.tracker import HealthMessage
from kvpact.ipc.channel import (
    APPLIED,
    HEARTBEAT_NS,
    LOAD,
    OWES_VERDICTS,
    RETRY_AFTER_US,
    SHARES,
    TURNED_AWAY,
    Channel,
)
from kvpact.ipc.records import (
    OFFLOAD,
    Cancel,
    Config,
    Done,
    Refused,
    Repeated,
    Request,
    Result,
    Stop,
    Submit,
)
from kvpact.ipc.table import Table
from kvpact.ipc.writes import Writes
from kvpact.keys.identity import digest
from kvpact.memory import Region
from kvpact.net.links import Network, ProtocolError
from kvpact.protocol import codes
from kvpact.timing import GOSSIP_S, HEARTBEAT_S, NODE_SILENCE_S, SUSPECT_S, TICK_S

_encode = msgpack.Encoder().encode


class Observer(Protocol):
    """Is told of the scheduler's calls."""

    def taken(self, handle: int, kind: int) -> None: ...
    def done(self, handle: int) -> None: ...


class Service:
    def __init__(
        self,
        network: Network,
        channel: Channel,
        config: Config,
        pool: Region,
        listener: Any,
        now_ns: Callable[[], int],
        new_region: Callable[[int], Region],
        log_copy: LogCopy | None = None,
    ) -> None:
        """`now_ns` is the scheduler's clock. `new_region` gives that many bytes of memory."""
        self.scheduler = SchedulerLink(channel)
        self.observer: Observer | None = None
        self.starved = False  # set by the caller, while this process has to wait for a core
        # Set by the caller: for how long the loop has run, and has waited for a core.
        self.core_use: Callable[[], tuple[float, float]] = lambda: (0.0, 0.0)
        self._turns = 0
        self._channel, self._words = channel, channel.words
        self._loop = network.loop
        self._now_ns = now_ns
        self._readiness_stale = True
        self._tick_s = self._frozen_s = 0.0
        self._stop_by_s: float | None = None
        self._abandoned = False  # the rank has ended without closing

        rank, size = config.rank, len(config.ranks)
        roster = msgpack.decode(channel.roster.get() or _encode(()), type=Roster)
        applied = self._words[APPLIED] if roster else 0
        self.member = Member(rank, size, config.peer_timeout_s, network.rng, roster, applied)
        slots = Slots(pool, config.spans)
        own = Greeting(
            rank,
            config.ranks,
            config.namespace,
            digest(config.store),
            self.member.incarnation,
            config.scheduler,
            slots.slice_bytes,
            config.shard,
            config.seat,
        )
        self._greetings = {rank: own}
        self._peers = Peers(network, listener, own, self)
        self._transfers: Transfers = Transfers(
            config.store,
            rank,
            network,
            slots,
            on_done=lambda task: self.operations.transferred(task),
            on_health=lambda report: self._health.report(report),
            on_told=lambda handle: self.operations.stop_waiting_for_nodes(handle),
            offloads=Table(channel.offloads),
            scheduler=config.scheduler,
            log_copy=log_copy,
        )
        self._nodes, self._verdicts = self._transfers.nodes, self._transfers.verdicts
        self._health: SharedHealth = SharedHealth(rank, size, self._peers, self._nodes)
        self._undecided = Comparison(rank, size, self._verdicts, self._peers.send)
        self._roll_call = RollCall(rank, size, self._peers.send)
        self._announce(LoadNews())  # clear what a dead executor told the scheduler

        def new_buffer(count: int) -> Slots:
            width = slots.slice_bytes
            return Slots(new_region(count * width), [(0, width, width)])

        self.operations: Operations = Operations(
            self.member,
            self._transfers,
            self._roll_call,
            self._loop,
            config,
            Writes(channel.writes),
            self._peers.send,
            slots,
            new_buffer,
            self._deliver,
            lambda: (channel.generation.get() or b"").decode(),
        )
        has_joined = bool(self.scheduler.readiness.epoch)
        self._break_log = BreakLog(rank, self._peers, has_joined)
        if not roster:
            self._verdicts.end_inherited(codes.EXECUTOR_DOWN)
            self.scheduler.recover(codes.EXECUTOR_DOWN)

    def turn(self) -> float | None:
        """Act on all input so far. Returns how long the caller may wait for more, or None once
        the executor has ended."""
        now, operations = self._loop.now, self.operations
        self._turns += 1
        for handle, request in self.scheduler.requests():
            if not self._abandoned or isinstance(request, Repeated):
                self._on_request(handle, request)
        if now >= self._tick_s:
            self._tick_s = now + (HEARTBEAT_S / 2 if self._spares_cores else TICK_S)
            self._tick()
        if operations.due_s <= now:
            self._act()  # so that a call whose deadline has passed already still gets its keys
            operations.work()
        self._advance()
        self._note_debts()
        stays = operations.repeats.is_needed(now) and not self._abandoned
        if self._stop_by_s is not None and not stays:
            # If all ranks end together, nobody else would decide the offloads that are open.
            in_doubt = any(operation.call.kind == OFFLOAD for operation in operations.open.values())
            if now >= self._stop_by_s or not (
                in_doubt or self.member.is_needed or self._nodes.owes
            ):
                return None
        ticks = not self._spares_cores and (operations.open or not self._idle())
        return min(self._tick_s if ticks else self.member.heartbeat_s, operations.due_s) - now

    def rank_ended(self) -> None:
        """The executor then ends as it does at a close."""
        if not self._abandoned:
            self._abandoned, self._stop_by_s = True, self._loop.now + GOSSIP_S
            self.operations.repeats.stop_asking(inf)
            self._on_request(0, Cancel(None))

    def link_up(self, greeting: Greeting) -> None:
        self._greetings[greeting.rank] = greeting
        self.member.link_up(greeting.rank, greeting.incarnation, greeting.seat, self._loop.now)
        self._health.link_up(greeting.rank)
        self._undecided.link_up(greeting.rank)
        self.operations.repeats.link_up(greeting.rank)
        if self.member.rank == LEADER:
            self._peers.send((greeting.rank,), self._load_news)

    def link_down(self, peer: int) -> None:
        self.member.link_down(peer, self._loop.now)

    def receive(self, peer: int, message: PeerMessage) -> None:
        if isinstance(message, Tagged):  # the agreement's, which nearly all are
            try:
                self.member.receive(peer, message, self._loop.now)
            except ContradictionError as error:
                raise ProtocolError(str(error)) from None
            if self.member.events:
                self._act()  # while they still belong to the member's epoch
        elif isinstance(message, HealthMessage):
            self._health.receive(peer, message)
        elif isinstance(message, Present):
            self._roll_call.receive(message)
        elif isinstance(message, Undecided):
            self._undecided.receive(peer, message)
        elif isinstance(message, RepeatCount):
            self.operations.repeats.receive(peer, message, self._loop.now)
        elif isinstance(message, LoadNews):
            self._announce(message)
        elif isinstance(message, Leaving):
            self._break_log.closing(peer)

    def _idle(self) -> bool:
        settled = self.member.idle and not self.operations.repeats.open
        return self._transfers.idle and settled and self._peers.complete

    def _tick(self) -> None:
        now, member = self._loop.now, self.member
        self._words[HEARTBEAT_NS] = self._now_ns()
        member.starved = self.starved or self._load_news.short_of_cores
        member.tick(now)
        self._peers.tick()
        self._undecided.tick(now)
        self._transfers.tick(verdicts_can_come=member.phase is RUNNING)
        self._health.tick()
        self.operations.tick()
        if member.rank == LEADER and self.operations.welcome.due(now):
            self._review_load(now)
        if member.phase is not RUNNING:
            self._readiness_stale = True
            self._break_log.tick()
            # While an epoch runs, only links to the leader carry anything.
            if now - self._frozen_s > GOSSIP_S:
                self._peers.drop_silent(now - SUSPECT_S)
        self._peers.note_settled(member.phase is SETTLED)

    def _advance(self) -> None:
        """Send what the agreement has to say. The log's position goes to shared memory first, so
        that no peer knows more of this rank than its successor would after a crash."""
        member, loop = self.member, self._loop
        if member.events:
            self._act()
        while True:
            member.flush(loop.now)
            if more := bool(member.events):
                self._act()
            self._words[APPLIED] = member.applied
            if self._readiness_stale or self._nodes.changed:
                self._readiness_stale = self._nodes.changed = False
                self.scheduler.publish(*assess(member, self._peers, self._nodes))
            outbox, member.outbox = member.outbox, []
            for peers, message in outbox:
                self._peers.send(peers, message)
            if loop.before_sleep:
                loop.flush()
            self.scheduler.flush()
            if crashpoints.armed:
                for _, message in outbox:
                    _reach_crash_points(message)
            if member.events:
                self._act()
            elif not (more and member.has_news):
                return

    def _act(self) -> None:
        events = self.member.events
        for event in events:  # which grow meanwhile
            self._on_event(event)
        events.clear()

    def _on_event(self, event: Event) -> None:
        match event:
            case Started():
                self.operations.start(event)
            case Decided():
                self.operations.decide(event)
            case Due():
                self.operations.meet_deadline(event.handle)
            case Learned():
                self.operations.learn(event)
            case Joined():
                self._join(event.roster)
            case Frozen():
                self._break_log.broken(event.cause)
                self._announce(structs.replace(self._load_news, short_of_cores=False))
                self._frozen_s, self._readiness_stale = self._loop.now, True
            case Settled():
                self._verdicts.end_inherited(event.code)
                self._note_debts()
                self.scheduler.recover(event.code)
                self._channel.roster.put(_encode(()))

    def _join(self, roster: Roster) -> None:
        self._words[APPLIED] = 0
        self._channel.roster.put(_encode(roster))
        greetings = [greeting for _, greeting in sorted(self._greetings.items())]
        shards, sizes = [g.shard for g in greetings], [g.slice_bytes for g in greetings]
        self._roll_call.join(self.member.epoch)
        self.operations.join(ShardLayout(self.member.rank, shards, sizes))
        self._readiness_stale = True
        schedulers = [greeting.scheduler for greeting in greetings]
        self._break_log.joined(self.member.epoch, schedulers)

    def _on_request(self, handle: int, request: Request) -> None:
        match request:
            case Submit():
                if not (request.pieces or request.after):
                    self.operations.welcome.offered()
                if self.observer:
                    self.observer.taken(handle, request.kind)
                left_s = (
                    (request.deadline_ns - self._now_ns()) / 1e9 if request.deadline_ns else inf
                )
                self.operations.take(handle, request, self._loop.now + left_s)
            case Refused(kind, op_id, by_all=turned_away):
                if turned_away:
                    self.operations.welcome.offered()
                if op_id is None:
                    self.member.decline(Offer(kind, request.name))
                elif turned_away:
                    self.member.skip((kind, op_id))
                else:
                    self.member.decline((kind, op_id))
            case Repeated():
                self.operations.repeat(handle, request.call)
                self._note_debts()
            case Cancel():
                for call in [*self.operations.open] if request.handle is None else [request.handle]:
                    self.operations.cancel(call)
            case Stop():
                self._stop_by_s = self._loop.now + NODE_SILENCE_S / 2
                self._peers.send(list(self._peers.links), Leaving())
                self.member.leave(self._loop.now)
                self._advance()

    def _review_load(self, now: float) -> None:
        use = LoopUse(*self.core_use(), self._turns)
        operations = self.operations.open
        oldest_s = now - next(iter(operations.values())).taken_s if operations else 0.0
        news = self.operations.welcome.review(now, len(operations), oldest_s, use)
        if news != self._load_news:
            self._announce(news)
            self._peers.send(range(1, self.member.size), news)

    def _announce(self, news: LoadNews) -> None:
        self._load_news = news
        # While cores are short, followers tick less often: each wake-up finds cold caches, and
        # costs as much as real work. The leader keeps its pace, since it measures the load.
        self._spares_cores = news.short_of_cores and self.member.rank != LEADER
        self._words[LOAD] = int(1000 * news.pressure)
        self._words[RETRY_AFTER_US] = int(1e6 * news.retry_after_s)
        self._words[TURNED_AWAY] = int(SHARES * news.turned_away)

    def _note_debts(self) -> None:
        """Before a result too, since the scheduler may close as soon as it has that."""
        self._words[OWES_VERDICTS] = self._verdicts.stay_ms

    def _deliver(self, result: Result) -> None:
        self._note_debts()
        self.scheduler.deliver(result)
        if self.observer and isinstance(result, Done):
            self.observer.done(result.handle)


def _reach_crash_points(sent: Message) -> None:
    if isinstance(sent, Report | Held):
        if isinstance(sent, Report) and any(codes.any_yes(vote.codes) for vote in sent.votes):
            crashpoints.reach("voted")
        if sent.accepted > sent.applied:
            crashpoints.reach("accepted")
    elif isinstance(sent, Append) and any(codes.any_yes(entry.codes) for entry in sent.entries):
        for point in ("voted", "proposed", "accepted"):
            crashpoints.reach(point)
