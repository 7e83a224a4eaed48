"""A store node: one thread decides, and worker threads copy."""

from collections.abc import Callable, Sequence
from typing import Any

from msgspec import msgpack

from kvpact.identity import ID_BYTES
from kvpact.memory import Region
from kvpact.store.heat import Heat
from kvpact.store.index import Index
from kvpact.store.session import Blocks, Session, Waiter
from kvpact.store.sessions import Sessions
from kvpact.wire.links import Link, Network, Refusal
from kvpact.wire.store_messages import MAX_MESSAGE_BYTES, PURPOSE, Claim, NodeGreeting, NodeStats

BUSY_TICK_S = 0.02
IDLE_TICK_S = 0.2
SWEEP_S = 1.0


class Node:
    def __init__(
        self,
        network: Network,
        listener: object,
        region: Region,
        index: Index,
        clock: Callable[[], float],
        addresses: Sequence[str] = (),
    ) -> None:
        """`clock` goes on through pauses and restarts of the process, unlike the loop's."""
        self.loop: Any = network.loop
        self.clock = clock
        self.region = region
        self.index = index
        self.blocks: Blocks = index
        self.in_map = False
        self.heat = Heat()
        self.sessions = Sessions()
        self.waiters: list[Waiter] = []
        self.settled = False  # a verdict came, so a waiter may be free to go
        process = network.rng.randbytes(ID_BYTES)
        self._greeting = msgpack.encode(NodeGreeting(process, process))
        network.accept(listener, PURPOSE, self._admit, self._opened, addresses)
        self._obstacle: Callable[[], str] = lambda: ""
        self._closing = False
        self._tick_s = self._sweep_s = 0.0
        self._started_s = clock()

    @property
    def serving(self) -> bool:
        return not self._obstacle()

    def fence_with(self, blocks: Blocks, obstacle: Callable[[], str]) -> None:
        """Serve only what `blocks` lets through, and no client while there is an `obstacle`."""
        self.blocks, self._obstacle, self.in_map = blocks, obstacle, True

    def turn(self) -> float:
        """Call after every batch of input. Returns how long the node may then sleep."""
        loop = self.loop
        if self.waiters and (self.settled or loop.now >= self._tick_s):
            self._tick_s = loop.now + BUSY_TICK_S
            self._wake_waiters()
        self.settled = False
        if loop.now >= self._sweep_s:
            self._sweep_s = loop.now + SWEEP_S
            self._sweep()
        loop.flush()
        return BUSY_TICK_S if self.waiters else IDLE_TICK_S

    def stats(self) -> NodeStats:
        stats = self.index.snapshot()
        stats.connections = len(self.sessions)
        stats.uptime_s = self.clock() - self._started_s
        return stats

    def _admit(self, _: bytes) -> bytes | Refusal:
        obstacle = self._obstacle()
        return Refusal(obstacle, final=False) if obstacle else self._greeting

    def _opened(self, connection: Link, _: bytes) -> None:
        session = Session(self, connection)
        connection.handler, connection.max_message = session, MAX_MESSAGE_BYTES
        self.sessions.add(session)

    def _wake_waiters(self) -> None:
        # Claims go in the order of their tags, so that every node lets the same rival through.
        waiters, self.waiters = sorted(self.waiters, key=_precedence), []
        for waiter in waiters:
            session = waiter.session
            may_wait = self.loop.now < waiter.deadline_s
            if session.connection.closed or session.answer(waiter.request, waiter.order, may_wait):
                session.waiting -= 1
            else:
                self.waiters.append(waiter)

    def _sweep(self) -> None:
        self.index.expire(self.loop.now)
        # Links close a sweep late, so that the verdicts on the last writes can still arrive.
        obstacle = self._obstacle()
        for session in list(self.sessions):
            if obstacle and self._closing:
                session.connection.close(obstacle)
            else:
                session.check_progress(self.loop.now)
        self._closing = bool(obstacle)


def _precedence(waiter: Waiter) -> bytes:
    return waiter.request.offload.tag if isinstance(waiter.request, Claim) else b""
