"""A store node: one thread decides, and the network's threads copy.

It takes its links, time and randomness from what it is given, so the simulation runs it as it is.
"""

import logging
from collections.abc import Callable, Sequence
from functools import reduce
from itertools import filterfalse, islice
from operator import xor
from typing import Protocol

from msgspec import DecodeError, msgpack

from kvpact.identity import ID_BYTES
from kvpact.linux import own_network
from kvpact.memory import Region
from kvpact.store.clients import Clients
from kvpact.store.followers import Followers, Source
from kvpact.store.freezes import Freezes
from kvpact.store.identities import Uses
from kvpact.store.index import Index
from kvpact.store.offloads import Offloads
from kvpact.store.purges import Purges
from kvpact.store.rewinds import Leads, Rewinds
from kvpact.store.session import Session, Waiter
from kvpact.store.sightings import SightingLog
from kvpact.store.staging import Abstentions
from kvpact.store.stalls import Stalls
from kvpact.store.terms import NO_SALT, THROUGH_A_TUNNEL, Keeper, OwnSalt, Terms
from kvpact.store.turns import Turns
from kvpact.timing import HEARTBEAT_S, OVERDUE_S, SWEEP_S, TICK_S, VERDICT_S
from kvpact.wire.address import is_loopback, split_address
from kvpact.wire.links import Link, Network, ProtocolError, Refusal
from kvpact.wire.store_messages import (
    FROM_EXECUTOR,
    MAX_MESSAGE_BYTES,
    OF_ANOTHER_STORE,
    PURPOSE,
    RETIRED_A_PAGE,
    STARTING,
    WHO_ANSWERS,
    AskCopies,
    AskState,
    Busy,
    Copies,
    ExecutorGreeting,
    NodeGreeting,
    NodeStats,
    Seen,
    Sightings,
    State,
    Tenure,
)

# A job is due this many times its own transfer time after it came. With 8, a reload of 1 ms passes
# one of 100 ms, unless that has waited for 800 ms already. Offloads get less, since a long one
# keeps its slots while it waits.
RELOAD_STRETCH = 8
OFFLOAD_STRETCH = 2
# A block's first slice takes the room of all its ranks, so room is made well ahead of the window.
ROOM_WINDOWS, LEAST_ROOM_BYTES = 16, 64 << 20
WAITING_THREADS = 0.5  # on average, for a core; with more the node is short of cores
# Slices then wait in their own sockets, and not in the way of questions, so the windows grow. That
# for offloads grows less, or they would take the cores from reloads.
OFFLOAD_WIDENING, RELOAD_WIDENING = 3, 16
# With so many cores busy the node mostly copies, and each thread needs a long turn of its own.
COPYING_CORES, COPYING_WIDENING = 3, 8

_BUSY = msgpack.encode(Busy())

log = logging.getLogger(__name__)


class Fence(Source, Protocol):
    """Says which blocks a node in a map may serve."""

    @property
    def store_id(self) -> bytes: ...

    @property
    def has_tenure(self) -> bool:
        """Whether it serves placed keys, with a lease or without."""

    @property
    def map_version(self) -> int: ...

    @property
    def placed_salts(self) -> set[bytes]:
        """One of these is mixed into the id of each placed block that it serves."""

    def names(self, blocks: list[bytes], tenure: Tenure) -> list[bytes]:
        """What the index calls each block, or NOT_SERVED."""

    def held_names(self, blocks: list[bytes], tenure: Tenure) -> list[bytes] | None:
        """The same, whether or not the node may serve them now. None if it cannot tell."""


def _from_executor(greeting: bytes) -> ExecutorGreeting | None:
    if not greeting.startswith(FROM_EXECUTOR):
        return None
    try:
        caller = msgpack.decode(greeting.removeprefix(FROM_EXECUTOR), type=ExecutorGreeting)
        if not caller.store_id:
            split_address(caller.address)
    except (DecodeError, ValueError):
        raise ProtocolError("a greeting with no store and no address") from None
    return caller


class Node:
    def __init__(
        self,
        network: Network,
        listener: object,
        region: Region,
        index: Index,
        clock: Callable[[], float],
        addresses: Sequence[str] = (),
        server: bytes | None = None,
        own_salt: OwnSalt = lambda _: NO_SALT,
        keeper: Keeper | None = None,
    ) -> None:
        """`clock` goes on through pauses and restarts of the process, unlike the loop's.
        `server` names blocks that outlive the process, and is the same at each start if they do."""
        self.loop = network.loop
        self.clock = clock
        self.region = region
        self.index = index
        self.fence: Fence | None = None  # in a store in etcd
        self.followers: Followers | None = None  # likewise
        # Is given retired generations before the node confirms them, to note for the next process.
        self.note_retired: Callable[[list[bytes]], None] = lambda _: None
        self.outdate_rivals: Callable[[bool, bool], None] | None = None  # if any; see rivals.py
        self.copies: Callable[[AskCopies], Copies] = lambda _: Copies(ready=False)  # in a map
        self.clients = Clients()
        self.uses = Uses()
        self.waiters: list[Waiter] = []
        self.receiving: dict[Offloads, float] = {}  # since when, or when it was last told so
        self.slow_puts: dict[Offloads, float] = {}  # those of them that move, and since when
        self.settled = False  # a verdict came, so a waiter may be free to go
        self.abstained = False  # a rank has, in this turn
        # Is given them all before the node confirms any, to note for the next process.
        self.note_abstentions: Callable[[Abstentions], None] = lambda _: None
        self.stopping = False  # so it takes no more writes
        self.inbound = Turns(OFFLOAD_STRETCH)
        self.outbound = Turns(RELOAD_STRETCH, leads=self.inbound)
        self.stalls = Stalls(clock())  # kept up by whoever runs the loop
        self._sightings = SightingLog()
        self.keep_to_itself(set())
        self._obstacle: Callable[[], str] = lambda: ""
        self._closing = False
        self._inbound_busy_s = 0.0  # as last seen
        self._stop_by_s = self._tick_s = 0.0
        self._swept_s = self.loop.now
        self._round_s = self._spoke_s = -1.0  # see `keep_talking`
        index.start(self.loop.now)
        self._started_s = clock()
        self._date = network.date
        self.freezes, self.rewinds = Freezes(network.date() - clock()), Rewinds(Leads())
        process = network.rng.randbytes(ID_BYTES)
        self.purges = Purges(index, process, clock())
        self._greeting = msgpack.encode(NodeGreeting(server or process, process))
        self.terms = Terms(network, self._greeting, own_salt, keeper)
        network.accept(listener, PURPOSE, self._admit, self._opened, addresses)

    @property
    def serving(self) -> bool:
        return not self._obstacle()

    @property
    def placed_salts(self) -> set[bytes]:
        return self.fence.placed_salts if self.fence else {bytes(ID_BYTES)}

    @property
    def offload_wait_s(self) -> float:
        """Small puts need no turn, so `inbound` does not see them. But on a link that has slowed
        down they may be the only queue, so the time that they are taking counts too."""
        now = self.loop.now
        return max(self.inbound.wait_s, now - min(self.slow_puts.values(), default=now))

    @property
    def stopped(self) -> bool:
        """After `stop`: whether the process may end without losing a block that was stored."""
        return self.stopping and (
            self.loop.now >= self._stop_by_s or not self.index.awaits_verdicts
        )

    def fence_with(self, fence: Fence, obstacle: Callable[[], str]) -> None:
        """Serve only what `fence` lets through. `obstacle` says why the node has no lease."""
        self.fence, self._obstacle = fence, obstacle
        self.followers = Followers(fence)

    def stop(self) -> None:
        """Take no more writes, and go on serving until `stopped`."""
        if not self.stopping:
            self.stopping, self._stop_by_s = True, self.loop.now + VERDICT_S

    def turn(self) -> float:
        """Call after every batch of input. Returns how long the node may then sleep."""
        now = self.loop.now
        tick = now >= self._tick_s
        if self.waiters and (self.settled or tick):
            self._wake_waiters()
        self.settled = False
        if self.abstained:
            self.abstained = False
            self.note_abstentions(self.index.abstentions())
        if self.followers:
            self.followers.turn(now)
        if tick:
            self._tick_s = now + TICK_S
            self._report_progress(now)
            self.hear_date(self._date())
            self.terms.tick()
            if now - self._swept_s >= SWEEP_S:
                self._sweep(now)
        has_room = not self.inbound.jobs or self.index.prepare(self._coming_bytes())
        sleep_s = min(self.inbound.advance(now) if has_room else 0, self.outbound.advance(now))
        self.loop.flush()
        if self.index.tidy():
            return 0
        busy = self.waiters or self.receiving or self.inbound.jobs or self.outbound.jobs
        return min(sleep_s, TICK_S if busy else HEARTBEAT_S)

    def keep_talking(self) -> None:
        """Call it between requests. The loop reads all links before it answers on any, which takes
        seconds if the node has far too much work or too little of a core."""
        if self.loop.now != self._round_s:
            self._round_s, self._spoke_s = self.loop.now, self.clock()
        elif self.clock() - self._spoke_s > OVERDUE_S:
            for session in [session for session in self.clients if session.use]:
                session.link.send(_BUSY)
                session.link.flush()
            self._spoke_s = self.clock()

    def used_cores(self, running: float, waiting: float) -> None:
        """How many of its threads have lately had a core, and waited for one, on average."""
        inbound, short = self.inbound.path, waiting > WAITING_THREADS
        widening = COPYING_WIDENING if running > COPYING_CORES else OFFLOAD_WIDENING
        inbound.short_of_cores = self.outbound.path.short_of_cores = short
        inbound.widening = widening if short else 1
        # A short reload waits for the turns of a long one. So those grow only while they must
        # keep up with offloads, which would otherwise take their cores.
        offloading, self._inbound_busy_s = inbound.busy_s > self._inbound_busy_s, inbound.busy_s
        self.outbound.path.widening = RELOAD_WIDENING if short and offloading else 1

    def stats(self) -> NodeStats:
        stats = self.index.snapshot()
        stats.connections, stats.obstacle = len(self.clients), self._obstacle()
        stats.uptime_s = self.clock() - self._started_s
        inbound, outbound = self.inbound, self.outbound
        stats.busy_in_s, stats.busy_out_s = inbound.path.busy_s, outbound.path.busy_s
        stats.wait_in_s, stats.wait_out_s = inbound.wait_s, outbound.wait_s
        stats.shed_in, stats.shed_out = inbound.shed_jobs, outbound.shed_jobs
        stats.stalled_s, stats.stalled_share = self.stalls.total_s, self.stalls.share
        return stats

    def seen(self, request: Seen) -> Sightings:
        """Note a neighbour's server. If it is a new one, tell all who have asked about it."""
        address = request.address
        changed = self._sightings.note(address, request.server, request.clock_s)
        servers = self._sightings.servers(address)
        if changed:
            for session in [session for session in self.clients if address in session.watched]:
                session.send(Sightings(0, address, servers))
        return Sightings(request.id, address, servers)

    def displaced(self, clock_s: float) -> None:
        now = self.index.clock_s
        if self.index.displace(clock_s := min(clock_s, now)):
            self.index.displace(self.freezes.at_the_latest(clock_s))
            log.warning(
                "forgetting the plain keys from before another server answered at this address, "
                "%.0f s ago",
                now - clock_s,
            )

    def state(self, request: AskState) -> State:
        published, page, retired_sum = self.index.published, b"", self._foreign_sum
        retired_sum ^= published.retired_sum
        if retired_sum.to_bytes(ID_BYTES) != request.retired_sum:
            own = filterfalse(self._foreign.__contains__, published.retired)
            page = b"".join(islice(own, request.skip, request.skip + RETIRED_A_PAGE))
        return State(self.clock(), retired_sum.to_bytes(ID_BYTES), page)

    def keep_to_itself(self, retired: set[bytes]) -> None:
        """These may be another store's, so they must not spread to the list's other nodes."""
        self._foreign, self._foreign_sum = retired, reduce(xor, map(int.from_bytes, retired), 0)

    def retire(self, generations: list[bytes]) -> bool:
        """False if it cannot retire them all."""
        retired = list(filter(self.index.retire, generations))
        self.note_retired(retired)
        if not self._foreign.isdisjoint(retired):
            self.keep_to_itself(self._foreign.difference(retired))
        return len(retired) == len(generations)

    def hear_date(self, unix_s: float) -> None:
        if lost_s := self.freezes.note(unix_s, self.clock()):
            self.terms.stood_still(lost_s)

    def _why_closed(self) -> str:
        return "" if self.fence and self.fence.has_tenure else self._obstacle()

    def _admit(self, greeting: bytes) -> bytes | Refusal:
        """Callers with a fixed list, and tools, name no store."""
        if greeting == WHO_ANSWERS:  # a refusal would pass for an address with nobody behind it
            return self._greeting
        caller = _from_executor(greeting)
        store_id = caller.store_id if caller else greeting
        if obstacle := self._why_closed():
            return Refusal(STARTING + obstacle, final=False)
        if store_id and self.fence and not self.fence.store_id:
            return Refusal(STARTING + "it has not read the first map", final=False)
        if store_id and not (self.fence and store_id == self.fence.store_id):
            return Refusal(OF_ANOTHER_STORE, final=False)
        if caller and not self.fence and self.terms.called_at(caller.address) and caller.can_wait:
            return Refusal(STARTING + "it waits in case another node had this address", final=False)
        if not self.clients.make_room(self.loop.now):
            return Refusal("it has no descriptor left; raise its `ulimit -n`", final=False)
        return self._greeting

    def _opened(self, link: Link, greeting: bytes) -> None:
        if greeting == WHO_ANSWERS:
            link.flush()
            return link.close("answered", reset=False)
        caller = _from_executor(greeting)
        address = caller.address if caller else ""
        if caller and address and caller.network != own_network() and is_loopback(link.reached):
            address = THROUGH_A_TUNNEL
            self.terms.called_at(address)
        session = Session(self, link, address)
        link.handler, link.max_message = session, MAX_MESSAGE_BYTES
        self.clients.add(session, caller.serial if caller else None)

    def _coming_bytes(self) -> int:
        """At most how much room the turns that are in flight, or granted next, will take."""
        asked_bytes = sum(
            [job.queued_bytes + job.flying_bytes for job in self.inbound.jobs.values()]
        )
        return min(
            asked_bytes, max(ROOM_WINDOWS * self.inbound.path.window_bytes, LEAST_ROOM_BYTES)
        )

    def _wake_waiters(self) -> None:
        waiters, self.waiters = self.waiters, []
        self.index.clock_s = self.clock()
        for waiter in waiters:
            session = waiter.session
            may_wait = self.loop.now < waiter.deadline_s
            if session.link.closed or waiter.attempt(may_wait):
                session.waiting -= 1
            else:
                self.waiters.append(waiter)
            self.keep_talking()

    def _report_progress(self, now: float) -> None:
        for offloads, told_s in list(self.receiving.items()):
            if now - told_s >= HEARTBEAT_S and offloads in self.receiving:
                self.receiving[offloads] = now
                offloads.report_progress()
        # An offload that only waits for the link must not be overtaken, nor expire.
        for tag in filter(self.inbound.is_moving, self.inbound.jobs):
            self.index.on_link(tag, now, TICK_S)

    def _sweep(self, now: float) -> None:
        self._swept_s = now
        self.index.expire(now)
        # Links close a sweep late, so that the verdicts on the last writes can still arrive.
        obstacle = self._why_closed()
        for session in list(self.clients):
            if obstacle and self._closing:
                session.link.close(obstacle)
            else:
                session.check_progress(now)
                session.check_address()
        self._closing = bool(obstacle)
