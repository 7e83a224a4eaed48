"""A store node: one thread decides, and the network's threads copy.

It takes its links, time and randomness from what it is given, so the simulation runs it as it is.
"""

import logging
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from msgspec import msgpack

from kvpact.identity import ID_BYTES
from kvpact.memory import Region
from kvpact.store.clients import Clients
from kvpact.store.identities import Uses
from kvpact.store.index import Index
from kvpact.store.load import Load
from kvpact.store.session import Session, Waiter
from kvpact.store.sightings import SightingLog
from kvpact.wire.links import Link, Network, Refusal
from kvpact.wire.store_messages import (
    MAX_MESSAGE_BYTES,
    PURPOSE,
    Claim,
    NodeGreeting,
    NodeStats,
    Seen,
    Sightings,
)

BUSY_TICK_S = 0.02
IDLE_TICK_S = 0.2
WORKING_GAP_S = 0.1
SWEEP_S = 1.0
# Until its load is updated, the node that looks idlest gets twice its share of new runs, and the
# busiest none. So the update does not wait for the sweep after this much traffic.
STALE_LOAD_WALKS = 64
STALE_LOAD_SHARE = 1 / 16  # of the capacity, written
STOP_PATIENCE_S = 2.0  # for the verdicts on complete writes; agreement takes no longer

log = logging.getLogger(__name__)


class Fence(Protocol):
    """Says which blocks a node in a map may serve."""

    @property
    def store_id(self) -> bytes: ...

    def names(self, blocks: list[bytes]) -> list[bytes]:
        """What the index calls each block, or NOT_SERVED."""


class _Counts(NamedTuple):
    at_s: float
    bytes_in: int = 0
    bytes_out: int = 0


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
    ) -> None:
        """`clock` goes on through pauses and restarts of the process, unlike the loop's.
        `server` names blocks that outlive the process, and is the same at each start if they do."""
        self.loop = network.loop
        self.clock = clock
        self.region = region
        self.index = index
        self.names: Callable[[list[bytes]], list[bytes]] = lambda blocks: blocks
        self.in_map = False
        self.clients = Clients()
        self.uses = Uses()
        self.waiters: list[Waiter] = []
        self.receiving: dict[Session, float] = {}  # since when, or when it was last told so
        self.settled = False  # a verdict came, so a waiter may be free to go
        self.stopping = False  # so it takes no more writes
        self.load = Load()
        self._sightings = SightingLog()
        self._fence: Fence | None = None
        self._obstacle: Callable[[], str] = lambda: ""
        self._closing = False
        self._stop_by_s = self._tick_s = 0.0
        self._swept_s = self.loop.now
        self._counted = _Counts(self.loop.now)  # when `load` was last updated
        self._started_s = clock()
        process = network.rng.randbytes(ID_BYTES)
        self._greeting = msgpack.encode(NodeGreeting(server or process, process))
        network.accept(listener, PURPOSE, self._admit, self._opened, addresses)

    @property
    def serving(self) -> bool:
        return not self._obstacle()

    @property
    def stopped(self) -> bool:
        """After `stop`: whether the process may end without losing a block that was stored."""
        settled = not self.index.awaits_verdicts or self.loop.now >= self._stop_by_s
        return self.stopping and settled

    def fence_with(self, fence: Fence, obstacle: Callable[[], str]) -> None:
        """Serve only what `fence` lets through, and no client while there is an `obstacle`."""
        self._fence, self.names, self._obstacle, self.in_map = fence, fence.names, obstacle, True

    def stop(self) -> None:
        """Take no more writes, and go on serving until `stopped`."""
        if not self.stopping:
            self.stopping, self._stop_by_s = True, self.loop.now + STOP_PATIENCE_S

    def turn(self) -> float:
        """Call after every batch of input. Returns how long the node may then sleep."""
        now = self.loop.now
        tick = now >= self._tick_s
        if self.waiters and (self.settled or tick):
            self._wake_waiters()
        self.settled = False
        if tick:
            self._tick_s = now + BUSY_TICK_S
            self._report_progress(now)
            if now - self._swept_s >= SWEEP_S:
                self._sweep(now)
            elif self._load_is_stale():
                self._update_load(now)
        self.loop.flush()
        if self.index.tidy():
            return 0
        return BUSY_TICK_S if self.waiters or self.receiving else IDLE_TICK_S

    def stats(self) -> NodeStats:
        stats = self.index.snapshot()
        stats.connections = len(self.clients)
        stats.uptime_s = self.clock() - self._started_s
        return stats

    def seen(self, request: Seen) -> Sightings:
        """Note a neighbour's server. If it is a new one, tell all who have asked about it."""
        address, clock_s = request.address, self.index.clock_s
        changed = self._sightings.note(address, request.server, clock_s - request.age_s)
        servers = self._sightings.ages(address, clock_s)
        if changed:
            for session in [session for session in self.clients if address in session.watched]:
                session.send_sightings(Sightings(0, address, servers))
        return Sightings(request.id, address, servers)

    def displaced(self, age_s: float) -> None:
        """Another server answered at this address, and may have replaced any older block."""
        held = self.index.published.segments
        before = len(held)
        self.index.drop_written_before(self.index.clock_s - age_s)
        if dropped := before - len(held):
            log.warning(
                "dropped %d blocks: another server answered at this address %.0f s ago",
                dropped,
                age_s,
            )

    def _admit(self, store_id: bytes) -> bytes | Refusal:
        """Callers with a fixed list, and tools, name no store."""
        if obstacle := self._obstacle():
            return Refusal(obstacle, final=False)
        if store_id and self._fence and not self._fence.store_id:
            return Refusal("it has not read the first map yet", final=False)
        if store_id and not (self._fence and store_id == self._fence.store_id):
            return Refusal("it belongs to another store", final=False)
        if not self.clients.make_room(self.loop.now):
            return Refusal("it has no descriptor left; raise its `ulimit -n`", final=False)
        return self._greeting

    def _opened(self, link: Link, _: bytes) -> None:
        session = Session(self, link)
        link.handler, link.max_message = session, MAX_MESSAGE_BYTES
        self.clients.add(session)

    def _wake_waiters(self) -> None:
        # Claims go in the order of their tags, so that every node lets the same rival through.
        waiters, self.waiters = sorted(self.waiters, key=_precedence), []
        self.index.clock_s = self.clock()
        for waiter in waiters:
            session = waiter.session
            may_wait = self.loop.now < waiter.deadline_s
            if session.link.closed or session.answer(waiter.request, waiter.order, may_wait):
                session.waiting -= 1
            else:
                self.waiters.append(waiter)

    def _report_progress(self, now: float) -> None:
        for session, told_s in list(self.receiving.items()):
            if now - told_s >= WORKING_GAP_S and session in self.receiving:
                self.receiving[session] = now
                session.report_progress()

    def _load_is_stale(self) -> bool:
        stats = self.index.stats
        much = stats.bytes_in - self._counted.bytes_in >= STALE_LOAD_SHARE * stats.capacity_bytes
        return much or self.load.walks >= STALE_LOAD_WALKS

    def _update_load(self, now: float) -> None:
        stats, then = self.index.stats, self._counted
        moved_bytes = stats.bytes_in - then.bytes_in + stats.bytes_out - then.bytes_out
        self.load.add(moved_bytes, now - then.at_s)
        self._counted = _Counts(now, stats.bytes_in, stats.bytes_out)

    def _sweep(self, now: float) -> None:
        self._swept_s = now
        self._update_load(now)
        self.index.expire(now)
        # Links close a sweep late, so that the verdicts on the last writes can still arrive.
        obstacle = self._obstacle()
        for session in list(self.clients):
            if obstacle and self._closing:
                session.link.close(obstacle)
            else:
                session.check_progress(now)
        self._closing = bool(obstacle)


def _precedence(waiter: Waiter) -> bytes:
    return waiter.request.offload.tag if isinstance(waiter.request, Claim) else b""
