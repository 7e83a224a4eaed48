"""Follows a cluster's hash slots as they move, on a thread that no operation waits for.

Servers cannot tell each other anything of kvpact's. So the courier takes a server's bequests to
its heirs, and each verdict that came too late for its server to wherever its hash slot has gone.
After a failed migration, it asks the target whether the source may serve the slots again.
"""

import random
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from kvpact.backends.valkey.bequests import carry_bequests
from kvpact.backends.valkey.jobs import MOVED
from kvpact.backends.valkey.location import Location
from kvpact.backends.valkey.reclaim import reclaim_slots
from kvpact.backends.valkey.server import Server, ServerError
from kvpact.backends.valkey.topology import Topology
from kvpact.wire.links import EventLoop

TOPOLOGY_GAP_S = (1.0, 3.0)
ERRAND_GAP_S = 0.05
FORWARD_LIFE_S = 60.0  # by then the staged write has expired
GIVER_TIMEOUT_S = 0.5  # a server may have lost its slots by dying
HOPS = 2  # in a round: the server that was told, and the one that it names


@dataclass
class Verdict:
    step: bytes  # publish or abort
    key: bytes
    slot: int
    stamp: int
    address: str | None  # where to try next; None once it has arrived


@dataclass
class _Parcel:
    verdicts: list[Verdict]
    done: Callable[[], None]
    until_s: float


class Courier:
    def __init__(
        self,
        location: Location,
        loop: EventLoop,
        servers: Callable[[], Sequence[str]],
        adopt: Callable[[Topology], None],
    ) -> None:
        """`servers` gives those that are worth asking. `adopt` is called on the loop's thread."""
        self._location, self._call_loop = location, loop.call_from_thread
        self._servers, self._adopt = servers, adopt
        self._woken = threading.Event()
        self._redirecting: deque[str] = deque(maxlen=1)
        self._parcels: deque[_Parcel] = deque()
        self._givers: set[str] = set()  # servers that have more to hand over

    def redirected(self, address: str) -> None:
        """The server has turned a block away, so it knows more than this executor."""
        self._redirecting.append(address)
        self._woken.set()

    def forward(self, verdicts: list[Verdict], done: Callable[[], None]) -> None:
        """`done` is called on the loop's thread once all have arrived."""
        self._parcels.append(_Parcel(verdicts, done, time.monotonic() + FORWARD_LIFE_S))
        self._woken.set()

    def run(self, known: Topology) -> None:
        """A server that is gone or has moved cannot say so itself, so this also asks unbidden."""
        gap_s, asked_s = ERRAND_GAP_S, 0.0
        while True:
            told = self._redirecting
            if not (self._parcels or told or self._givers):
                self._woken.wait(random.uniform(*TOPOLOGY_GAP_S))
            self._woken.clear()
            self._deliver()
            if time.monotonic() >= asked_s + gap_s:
                before, asked_s = known, time.monotonic()
                with suppress(ServerError):
                    address = told.pop() if told else random.choice(self._servers())
                    known = self._follow(address, known)
                # A slot that is on its way turns blocks away for as long as that takes.
                moved = known.ranges != before.ranges
                gap_s = ERRAND_GAP_S if moved else min(2 * gap_s, TOPOLOGY_GAP_S[0] / 2)
            time.sleep(ERRAND_GAP_S)

    def _follow(self, address: str, known: Topology) -> Topology:
        """Bequests go first, so that this executor finds the blocks where it next looks."""
        with Server(self._location, address) as asked:
            topology = asked.topology()
            givers, self._givers = self._givers, set()
            self._visit(asked)
        for name, other in topology.addresses.items():
            if known.slots.get(name, 0) & ~topology.slots[name]:
                givers.add(other)
        for other in givers - {address}:
            with suppress(ServerError), Server(self._location, other, GIVER_TIMEOUT_S) as giver:
                self._visit(giver)
        self._call_loop(partial(self._adopt, topology))
        return topology

    def _visit(self, server: Server) -> None:
        with suppress(ServerError):
            if carry_bequests(server):
                self._givers.add(server.address)
                reclaim_slots(server)

    def _deliver(self) -> None:
        parcels = [self._parcels.popleft() for _ in range(len(self._parcels))]
        for _ in range(HOPS):
            by_address = defaultdict(list)
            for parcel in parcels:
                for verdict in parcel.verdicts:
                    if verdict.address:
                        by_address[verdict.address].append(verdict)
            for address, verdicts in by_address.items():
                with suppress(ServerError), Server(self._location, address) as server:
                    _remit(server, verdicts)
        for parcel in parcels:
            if not any(verdict.address for verdict in parcel.verdicts):
                self._call_loop(parcel.done)
            elif time.monotonic() < parcel.until_s:
                self._parcels.append(parcel)


def _remit(server: Server, verdicts: list[Verdict]) -> None:
    server.load_library()
    moved = []
    for step in {verdict.step for verdict in verdicts}:
        some = [verdict for verdict in verdicts if verdict.step == step]
        keys, stamps = b" ".join(v.key for v in some), b"".join(b"%016x" % v.stamp for v in some)
        # This lets a server take it while it is still importing the slot. For a user that may not
        # ask, the verdict goes to and fro until the migration has ended.
        with suppress(ServerError):
            server.ask("ASKING")
        for verdict, code in zip(some, server.call("remit", keys, stamps, step), strict=False):
            if code == MOVED:
                moved.append(verdict)
            else:
                verdict.address = None
    if moved:
        topology = server.topology()
        for verdict in moved:
            verdict.address = topology.destination(verdict.slot) or server.address
