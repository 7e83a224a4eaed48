"""The executor's loop. It joins the scheduler's rings, the peers, the agreement and the store."""

import os
import socket
import time
from random import Random
from select import EPOLLIN
from typing import TYPE_CHECKING

from msgspec import msgpack

from kvpact import codes, crashpoints
from kvpact.agreement.member import HEARTBEAT_S, Member
from kvpact.agreement.messages import (
    Append,
    Decided,
    Event,
    Frozen,
    Joined,
    Learned,
    Message,
    Phase,
    Report,
    Roster,
    Settled,
    Started,
)
from kvpact.backends.base import Slots
from kvpact.executor.chronicle import Chronicle
from kvpact.executor.dispatch import TIMEOUT_S, Dispatcher
from kvpact.executor.health import SharedHealth
from kvpact.executor.operations import Operations
from kvpact.executor.outlook import assess
from kvpact.executor.peers import Greeting, Leaving, PeerMessage, Peers
from kvpact.executor.scheduler import SchedulerLink
from kvpact.health.tracker import Healed, Trouble, View
from kvpact.identity import digest
from kvpact.ipc.channel import APPLIED, EXECUTOR_PID, HEARTBEAT_NS, PRIVATE_SWITCHES, Channel
from kvpact.ipc.records import Cancel, Config, Done, Refused, Request, Result, Submit
from kvpact.memory import Region
from kvpact.wire.loop import Loop
from kvpact.wire.pump import Pump
from kvpact.wire.tcp import TcpNetwork

if TYPE_CHECKING:
    from kvpact.metrics.executor import ExecutorMetrics

TICK_S = 0.025
# With this many operations open, a short sleep lets one turn carry several answers and votes.
CROWD = 6
GATHER_S = 0.0005
WATCH_BYTES = 1 << 20  # work this large takes longer than the executor's look at the ring
WORKER_THREADS = 2
SILENT_LINK_S = 2.0

_encode = msgpack.Encoder().encode


class Service:
    def __init__(self, channel: Channel, config: Config, rank_fd: int) -> None:
        self._channel, self._words = channel, channel.words
        self._loop = loop = Loop()
        self._scheduler = SchedulerLink(channel, loop, self._on_request)
        self._lineage = self._scheduler.outlook.lineage
        self._earlier_switches = self._scheduler.outlook.earlier_switches
        self._outlook_due = True
        self._frozen_s = 0.0
        self._stopping = self._rank_gone = False

        rank, size = config.rank, len(config.ranks)
        roster = msgpack.decode(channel.roster.get() or _encode(()), type=Roster)
        applied = self._words[APPLIED] if roster else 0
        self._member = Member(rank, size, config.peer_timeout_s, Random(), roster, applied)
        network = TcpNetwork(loop, Pump(loop, WORKER_THREADS, sends_offloads=True), config.secret)
        slots = Slots(Region(config.pool_fd), config.spans)
        own = Greeting(
            rank,
            config.ranks,
            config.namespace,
            digest(config.store),
            self._member.incarnation,
            config.scheduler,
            slots.slice_bytes,
        )
        self._greetings, self._slice_bytes = {rank: own}, slots.slice_bytes
        self._peers = Peers(network, socket.socket(fileno=config.listener_fd), own, self)
        self._dispatcher: Dispatcher = Dispatcher(
            config.store,
            rank,
            network,
            slots,
            on_done=lambda task: self._operations.transferred(task),
            on_health=lambda report: self._health.report(report),
        )
        self._health: SharedHealth = SharedHealth(rank, size, self._peers, self._dispatcher)
        self._operations: Operations = Operations(
            self._member, self._dispatcher, config.namespace, self._deliver
        )
        self._chronicle = Chronicle(rank, self._peers, has_joined=bool(self._lineage))
        self._metrics: ExecutorMetrics | None = None
        if config.metrics_fd is not None:
            self._serve_metrics(config, socket.socket(fileno=config.metrics_fd))
        if not roster:
            self._scheduler.recover(codes.EXECUTOR_DOWN)
        loop.watch(rank_fd, EPOLLIN, self._on_rank_gone)
        self._words[EXECUTOR_PID] = os.getpid()

    def run(self) -> None:
        loop, tick_s = self._loop, 0.0
        while not (self._stopping or self._rank_gone):
            if loop.now >= tick_s:
                tick_s = loop.now + TICK_S
                self._tick()
            self._advance()
            if len(self._operations.open) >= CROWD:
                time.sleep(GATHER_S)
            if self._scheduler.watching:
                self._scheduler.watch(tick_s)
            else:
                loop.run_once(HEARTBEAT_S if self._idle() else tick_s - loop.now)
        if self._stopping:
            self._stop()

    def private_switches(self) -> int:
        return self._earlier_switches + self._words[PRIVATE_SWITCHES]

    def link_up(self, greeting: Greeting) -> None:
        self._greetings[greeting.rank] = greeting
        self._member.link_up(greeting.rank, greeting.incarnation, self._loop.now)
        self._health.link_up(greeting.rank)

    def link_down(self, peer: int) -> None:
        self._member.link_down(peer, self._loop.now)

    def receive(self, peer: int, message: PeerMessage) -> None:
        if isinstance(message, (Trouble, Healed, View)):
            self._health.receive(peer, message)
        elif isinstance(message, Leaving):
            self._chronicle.closing(peer)
        else:
            self._member.receive(peer, message, self._loop.now)
            self._act()  # while the events still belong to the member's epoch

    def _serve_metrics(self, config: Config, listener: socket.socket) -> None:
        from kvpact.metrics.executor import ExecutorMetrics
        from kvpact.metrics.server import serve_scrapes

        self._metrics = ExecutorMetrics(config, self._words, lambda: self._scheduler.outlook)
        serve_scrapes(listener, self._metrics)

    def _idle(self) -> bool:
        if self._operations.open or not self._member.idle:
            return False
        return self._dispatcher.idle and not self._peers.missing

    def _tick(self) -> None:
        now, member = self._loop.now, self._member
        self._words[HEARTBEAT_NS] = time.monotonic_ns()
        member.tick(now)
        self._peers.tick()
        self._dispatcher.tick()
        self._health.tick()
        self._operations.tick(now)
        if member.phase is not Phase.RUNNING:
            self._outlook_due = True
            self._chronicle.tick()
            if now - self._frozen_s > SILENT_LINK_S:
                self._peers.drop_silent(now - SILENT_LINK_S)

    def _advance(self) -> None:
        """Act on all input so far. What must outlive this process is written before anything is
        sent, so that no peer knows more of this rank than its successor would."""
        member, loop = self._member, self._loop
        while True:
            self._act()
            member.flush(loop.now)
            more = self._act()
            self._words[APPLIED] = member.applied
            if self._outlook_due or self._dispatcher.changed:
                self._publish_outlook()
            outbox, member.outbox = member.outbox, []
            for peers, message in outbox:
                self._peers.send(peers, message)
            loop.flush()
            self._scheduler.flush()
            if crashpoints.armed:
                for _, message in outbox:
                    _reach_crash_points(message)
            if not (more or member.events):
                return

    def _act(self) -> bool:
        events = self._member.events
        if not events:
            return False
        while events:
            batch = events[:]
            events.clear()
            for event in batch:
                self._on_event(event)
        return True

    def _on_event(self, event: Event) -> None:
        match event:
            case Started():
                self._operations.start(event)
            case Decided():
                self._operations.decide(event)
            case Learned():
                self._scheduler.learned.append((event.entry.operation, event.entry.codes))
            case Joined():
                self._join(event.roster)
            case Frozen():
                self._chronicle.broken(event.cause)
                self._frozen_s, self._outlook_due = self._loop.now, True
                self._operations.republish()
            case Settled():
                self._scheduler.recover(event.code)
                self._channel.roster.put(_encode(()))
                self._operations.republish()

    def _join(self, roster: Roster) -> None:
        self._words[APPLIED] = 0
        self._channel.roster.put(_encode(roster))
        greetings = [greeting for _, greeting in sorted(self._greetings.items())]
        self._operations.join([greeting.slice_bytes for greeting in greetings])
        schedulers = [greeting.scheduler for greeting in greetings]
        if not self._lineage:
            self._earlier_switches = max(greeting.private_switches for greeting in greetings)
        self._lineage = digest("lineage", *schedulers)
        self._outlook_due = True
        self._chronicle.joined(self._member.epoch, schedulers)

    def _on_request(self, handle: int, request: Request) -> None:
        match request:
            case Submit():
                self._take(handle, request)
            case Refused():
                self._member.decline(request.kind, request.op_id)
            case Cancel():
                for call in self._operations.open if request.handle is None else [request.handle]:
                    self._member.cancel(call)
            case _:
                self._stopping = True

    def _take(self, handle: int, submit: Submit) -> None:
        if self._metrics:
            self._metrics.taken(handle, submit.kind)
        self._operations.take(handle, submit, self._loop.now)
        size = len(submit.slots) // 4 * self._slice_bytes
        if size >= WATCH_BYTES or len(self._operations.open) >= CROWD:
            self._scheduler.promise_to_watch()

    def _on_rank_gone(self, _: int) -> None:
        self._rank_gone = True

    def _deliver(self, result: Result) -> None:
        self._scheduler.deliver(result)
        if self._metrics and isinstance(result, Done):
            self._metrics.done(result.handle)

    def _publish_outlook(self) -> None:
        self._outlook_due = self._dispatcher.changed = False
        state, outlook = assess(self._member, self._peers, self._dispatcher, self._lineage)
        outlook.earlier_switches = self._earlier_switches
        self._scheduler.publish(state, outlook)

    def _stop(self) -> None:
        """Make sure that the store has this rank's verdicts before the links go."""
        loop, nodes = self._loop, self._dispatcher.nodes.values()
        self._peers.send(list(self._peers.links), Leaving())
        self._advance()
        self._operations.republish()
        self._dispatcher.flush_nodes()
        deadline_s = loop.now + TIMEOUT_S
        while loop.now < deadline_s and any(n.probing and n.contact.connected for n in nodes):
            self._advance()
            loop.run_once(TICK_S)
        self._advance()


def _reach_crash_points(sent: Message) -> None:
    if isinstance(sent, Report):
        if any(codes.any_yes(vote.codes) for vote in sent.votes):
            crashpoints.reach("voted")
        if sent.accepted > sent.applied:
            crashpoints.reach("accepted")
    elif isinstance(sent, Append) and any(codes.any_yes(entry.codes) for entry in sent.entries):
        for point in ("voted", "proposed", "accepted"):
            crashpoints.reach(point)
