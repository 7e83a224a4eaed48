"""An executor. It joins its ranks' rings, the peers, the agreement and the store.

It serves the same ranks for as long as it lives. When one comes or goes, a successor takes over as
it does after a crash.

It has no loop, clock or socket of its own. `process.py` runs it on Linux, and the simulation runs
the same code.
"""

from collections.abc import Callable, Sequence
from math import inf
from typing import Any, NamedTuple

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
    Report,
    Settled,
    Started,
    Tagged,
)
from kvpact.backends.slices import Slots
from kvpact.executor.intake import Intake
from kvpact.executor.operations.layout import ShardLayout
from kvpact.executor.operations.life import Operations, match_result
from kvpact.executor.readiness import assess
from kvpact.executor.recovery import Recovery
from kvpact.executor.replica.break_log import BreakLog
from kvpact.executor.replica.health import SharedHealth
from kvpact.executor.replica.peers import Greeting, Leaving, PeerMessage, Peers, Served
from kvpact.executor.replica.repeats import RepeatCount
from kvpact.executor.replica.roll_call import Present, RollCall
from kvpact.executor.replica.shortage import LoopUse
from kvpact.executor.replica.welcome import LoadNews
from kvpact.executor.scheduler import Schedulers
from kvpact.executor.transfer.log_exchange import LogCopy
from kvpact.executor.transfer.transfers import Transfers
from kvpact.health.tracker import HealthMessage
from kvpact.ipc.channel import (
    EPOCH,
    HEARTBEAT_NS,
    LOAD,
    RETRY_AFTER_US,
    SHARES,
    TURNED_AWAY,
    Channel,
)
from kvpact.ipc.outcomes import Epoch, Outcomes
from kvpact.ipc.records import (
    OFFLOAD,
    Config,
)
from kvpact.ipc.shared import CLOSED_RANKS, JOINED_NS, NAME, OWES_VERDICTS, Shared
from kvpact.ipc.table import Table
from kvpact.ipc.writes import Writes
from kvpact.keys.identity import Shape, digest
from kvpact.keys.shards import shards_in
from kvpact.memory import Region
from kvpact.net.links import Network, ProtocolError
from kvpact.protocol import codes
from kvpact.sizes import ENCRYPTION_BYTES
from kvpact.timing import GOSSIP_S, HEARTBEAT_S, NODE_SILENCE_S, SUSPECT_S, TICK_S


class Rank(NamedTuple):
    config: Config
    channel: Channel
    pool: Region
    listener: Any


class Service:
    def __init__(
        self,
        network: Network,
        shared: Shared,
        ranks: Sequence[Rank],
        now_ns: Callable[[], int],
        new_region: Callable[[int], Region],
        log_copy: LogCopy | None = None,
    ) -> None:
        """`ranks` rise. `now_ns` is their clock. `new_region` gives that many bytes of memory."""
        self.schedulers = Schedulers({rank.config.rank: rank.channel for rank in ranks})
        self.starved = False  # set by the caller, while this process has to wait for a core
        # Set by the caller: for how long the loop has run, and has waited for a core.
        self.core_use: Callable[[], tuple[float, float]] = lambda: (0.0, 0.0)
        self.on_heartbeat: Sequence[Callable[[], None]] = ()  # set by the caller
        self._turns = 0
        self._words = shared.words
        self._loop = network.loop
        self._now_ns = now_ns
        self._readiness_stale = True
        self._shape: Shape | None = None
        self._tick_s = self._frozen_s = 0.0
        self._stop_by_s = inf
        self._abandoned = False  # a rank has ended without closing

        configs = [rank.config for rank in ranks]
        config, numbers = configs[0], tuple(each.rank for each in configs)
        size, generation = len(config.ranks), ranks[0].channel.generation
        shared.config.put(msgpack.encode(config))
        shared.words[NAME] = shared.words[NAME] or config.scheduler
        self._outcomes = Outcomes(shared)
        last = self._outcomes.epoch
        is_heir = any(each.scheduler in last.schedulers for each in configs)
        saved = Table(shared.agreement), last.id if is_heir else 0
        self.member = Member(numbers, size, config.peer_timeout_s, network.rng, *saved)
        count = len(shards_in(config.holding))  # the same for all ranks of an executor
        pools = [s for rank in ranks for s in Slots(rank.pool, rank.config.spans).by_shard(count)]
        self._own = Greeting(
            [Served(each.rank, each.scheduler, each.holding, each.seat) for each in configs],
            config.ranks,
            config.namespace,
            digest(config.store),
            self.member.incarnation,
            (width := pools[0].slice_bytes) + (ENCRYPTION_BYTES if config.keyring else 0),
            config.keyring.first_id if config.keyring else b"",
        )
        self._greetings = {config.rank: self._own}  # each peer's latest
        self._peers = Peers(network, [rank.listener for rank in ranks], self._own, self)
        self._transfers: Transfers = Transfers(
            config.store,
            numbers,
            size,
            network,
            pools,
            on_done=lambda task: self.operations.transferred(task),
            on_health=lambda report: self._health.report(report),
            on_told=lambda handle: self.operations.stop_waiting_for_nodes(handle),
            offloads=Table(shared.offloads),
            scheduler=shared.words[NAME],
            log_copy=log_copy,
            key_ids=config.keyring.ids if config.keyring else b"",
        )
        self._nodes, self._verdicts = self._transfers.nodes, self._transfers.verdicts
        self._health: SharedHealth = SharedHealth(config.rank, size, self._peers, self._nodes)
        self._roll_call = RollCall(config.rank, self._peers.send)
        self._announce(LoadNews())  # clear what a dead executor told the schedulers

        def new_buffer(count: int) -> list[Slots]:
            return [Slots(new_region(count * width), [(0, width, width)]) for _ in pools]

        self.operations: Operations = Operations(
            self.member,
            self._transfers,
            self._roll_call,
            self._loop,
            config,
            Writes(shared.writes),
            self._outcomes,
            self._peers.send,
            pools,
            new_buffer,
            self.schedulers,
            lambda: (generation.get() or b"").decode(),
        )
        self._intake = Intake(
            self.schedulers,
            self.member,
            self.operations,
            config.peer_timeout_s,
            now_ns,
            self._close,
        )
        self._break_log = BreakLog(numbers, self._peers, has_joined=is_heir)
        for rank in sorted(set(last.ranks) - set(numbers), reverse=True) if is_heir else ():
            self._break_log.broken(f"rank {rank} has ended")
        for rank in range(size):
            if self._words[CLOSED_RANKS] >> rank & 1:
                self._break_log.closing(rank)
        self._recovery = Recovery(self._outcomes, self._verdicts, self.schedulers)
        self._recovery.pass_on()

    def turn(self) -> float | None:
        """Act on all input so far. Returns how long the caller may wait for more, or None once
        the executor has ended."""
        now, operations, gathering = self._loop.now, self.operations, self._intake.gathering
        self._turns += 1
        if ticks := now >= self._tick_s:
            for tell in self.on_heartbeat:
                tell()
            self.schedulers.set(HEARTBEAT_NS, self._now_ns())
        self._intake.read(now, ticks)
        if self.member.events:
            self._act()
        if operations.due_s <= now:
            operations.work()
        self._advance()
        if ticks:  # last, so that the nodes are at work meanwhile
            self._tick_s = now + (HEARTBEAT_S / 2 if self._spares_cores else TICK_S)
            self._tick()
            self._advance()
        self._words[OWES_VERDICTS] = self._verdicts.stay_ms
        if self._stop_by_s < inf and self._may_end(now):
            return None
        busy = operations.open or not self._idle()
        wake_s = self._tick_s if busy and not self._spares_cores else self.member.heartbeat_s
        return min(wake_s, operations.due_s, gathering.due_s) - now

    @property
    def has_requests(self) -> bool:
        """Whether any has come that the last turn did not see."""
        return self._intake.has_news

    def stop(self, within_s: float = NODE_SILENCE_S / 2) -> None:
        """Seal the epoch, give the nodes their verdicts if that is quick, and end."""
        self._stop_by_s = min(self._stop_by_s, self._loop.now + within_s)
        self.member.leave(self._loop.now)

    def rank_ended(self, rank: int) -> None:
        """Without closing. The executor then ends as it does at a close."""
        self._abandoned = True
        self.operations.repeats.stop_asking(inf)
        self.operations.cancel_all()
        self.stop(GOSSIP_S)

    def _close(self, rank: int) -> None:
        self._words[CLOSED_RANKS] |= 1 << rank
        self._peers.send(list(self._peers.links), Leaving(rank))
        self.stop()

    def _may_end(self, now: float) -> bool:
        operations = self.operations
        if operations.repeats.is_needed(now) and not self._abandoned:
            return False
        # If all ranks end together, nobody else would decide the offloads that are open.
        in_doubt = any(operation.call.kind == OFFLOAD for operation in operations.open.values())
        return now >= self._stop_by_s or not (in_doubt or self.member.is_needed or self._nodes.owes)

    def link_up(self, greeting: Greeting) -> None:
        self._greetings[greeting.rank] = greeting
        seats = {each.rank: each.seat for each in greeting.served}
        self.member.link_up(seats, greeting.incarnation, self._loop.now)
        self._health.link_up(greeting.rank)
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
        elif isinstance(message, RepeatCount):
            self.operations.repeats.receive(peer, message, self._loop.now)
        elif isinstance(message, LoadNews):
            self._announce(message)
        elif isinstance(message, Leaving):
            self._break_log.closing(message.rank)

    def _idle(self) -> bool:
        settled = self._intake.idle and self.member.idle and not self.operations.repeats.open
        return settled and self._transfers.idle and not self._peers.missing

    def _tick(self) -> None:
        now, member = self._loop.now, self.member
        member.starved = self.starved or self._load_news.short_of_cores
        self._intake.tick(now)
        member.tick(now)
        self._peers.tick()
        self._transfers.tick(verdicts_can_come=member.phase is RUNNING)
        self._health.tick()
        self.operations.tick()
        # The loop's clock stands still during a turn, and the kernel's counts do not.
        if member.rank == LEADER and self.operations.welcome.due(at_s := self._now_ns() / 1e9):
            self._review_load(at_s)
        if member.phase is not RUNNING:
            self._readiness_stale = True
            self._break_log.tick()
            # While an epoch runs, only links to the leader carry anything.
            if now - self._frozen_s > GOSSIP_S:
                self._peers.drop_silent(now - SUSPECT_S)
        self._peers.note_settled(member.phase is SETTLED)

    def _advance(self) -> None:
        """Send what the agreement has to say. Its events are acted on first, so that no peer knows
        more of this executor than its successor would after a crash."""
        member, loop = self.member, self._loop
        if member.events:
            self._act()
        while True:
            member.flush(loop.now)
            if more := bool(member.events):
                self._act()
            if self._readiness_stale or self._nodes.changed:
                self._readiness_stale = self._nodes.changed = False
                self.schedulers.publish(*assess(member, self._peers, self._nodes, self._shape))
            outbox, member.outbox = member.outbox, []
            for peers, message in outbox:
                self._peers.send(peers, message)
            if loop.before_sleep:
                loop.flush()
            if self.schedulers.unrung:
                self.schedulers.flush()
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
                entry = event.entry
                plan = match_result(entry).plan if entry.plan else None
                self._recovery.learn(
                    entry.operation, entry.codes, plan, entry.stamps, entry.details
                )
            case Joined():
                self._join()
            case Frozen():
                self._intake.end_epoch()
                self._break_log.broken(event.cause)
                self._announce(structs.replace(self._load_news, short_of_cores=False))
                self._frozen_s, self._readiness_stale = self._loop.now, True
            case Settled():
                self._recovery.end(event.code)

    def _join(self) -> None:
        member, own = self.member, self._own.schedulers
        greetings = [self._greetings[peer] for peer in member.members]
        by_rank = {each.rank: (each, g.slice_bytes) for g in greetings for each in g.served}
        served, sizes = zip(*map(by_rank.__getitem__, range(member.size)), strict=True)
        holdings = [each.holding for each in served]
        self.operations.join(layout := ShardLayout(member.ranks, holdings, sizes))
        self._shape = layout.shape
        self._recovery.end(codes.UNDECIDED)  # what is left is of ranks that have all gone
        self.schedulers.set(EPOCH, 0)
        self._words[JOINED_NS], self._words[CLOSED_RANKS] = self._now_ns(), 0
        self._outcomes.begin(Epoch(member.epoch, tuple(own), tuple(own.values())))
        self.schedulers.set(EPOCH, member.epoch)
        self._roll_call.join(member.epoch, member.members)
        self._readiness_stale = True
        self._break_log.joined(member.epoch, [each.scheduler for each in served])

    def _review_load(self, at_s: float) -> None:
        use = LoopUse(*self.core_use(), self._turns, self.operations.behind_s)
        news = self.operations.welcome.review(at_s, *self.operations.measure_queue(), use)
        if news != self._load_news:
            self._announce(news)
            self._peers.send(range(1, self.member.size), news)

    def _announce(self, news: LoadNews) -> None:
        self._load_news = news
        # While cores are short, followers tick less often: each wake-up finds cold caches, and
        # costs as much as real work. The leader keeps its pace, since it measures the load.
        self._spares_cores = news.short_of_cores and self.member.rank != LEADER
        self.schedulers.set(LOAD, int(1000 * news.pressure))
        self.schedulers.set(RETRY_AFTER_US, int(1e6 * news.retry_after_s))
        self.schedulers.set(TURNED_AWAY, int(SHARES * news.turned_away))


def _reach_crash_points(sent: Message) -> None:
    if isinstance(sent, Report | Held):
        if isinstance(sent, Report) and any(codes.any_yes(vote.codes) for vote in sent.votes):
            crashpoints.reach("voted")
        if sent.accepted > sent.applied:
            crashpoints.reach("accepted")
    elif isinstance(sent, Append) and any(codes.any_yes(entry.codes) for entry in sent.entries):
        for point in ("voted", "proposed", "accepted"):
            crashpoints.reach(point)
