"""Follows hash slots and retirements, on a thread that no operation waits for."""

import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, Full, Queue

from kvpact.backends.valkey.handover import Locate, take_slots
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.retirements import Retirements
from kvpact.backends.valkey.server import Server, ServerError
from kvpact.backends.valkey.topology import Topology
from kvpact.wire.links import EventLoop

TOPOLOGY_GAP_S = (1.0, 3.0)
SHORTEST_GAP_S = 0.25  # a slot that is on its way turns blocks away for as long as that takes
TAKER_TIMEOUT_S = 0.5


class TopologyFollower:
    def __init__(
        self,
        location: ValkeyLocation,
        loop: EventLoop,
        servers: Callable[[], list[str]],
        adopt: Callable[[Topology], None],
        reached: Callable[[str, str, float], None],
        retirements: Retirements,
        locate: Locate,
    ) -> None:
        """`servers` gives those to try in turn. `reached` is told an address, the process that
        answered there, and when it was dialled. It and `adopt` are called on the loop's thread."""
        self._location, self._call_loop = location, loop.call_from_thread
        self._servers, self._adopt, self._reached = servers, adopt, reached
        self._retirements, self._locate = retirements, locate
        self._redirecting: Queue[str] = Queue(maxsize=1)

    def redirected(self, address: str) -> None:
        """The server has turned a block away, so it knows more than this executor."""
        with suppress(Full):
            self._redirecting.put_nowait(address)

    def run(self, known: Topology) -> None:
        while True:
            try:
                addresses = [self._redirecting.get(timeout=random.uniform(*TOPOLOGY_GAP_S))]
            except Empty:  # a server that is gone cannot say so itself
                addresses = self._servers()
            for address in addresses:
                dialled_s = time.monotonic()
                with suppress(ServerError), Server(self._location, address) as server:
                    self._call_loop(partial(self._reached, address, server.process(), dialled_s))
                    before, known = known, server.topology()
                    if known.clustered:
                        self._call_loop(partial(self._adopt, known))
                        self._visit_takers(before, self._locate(known))
                        take_slots(server, self._retirements, self._locate)
                    self._retirements.exchange(server)
                    break
            time.sleep(SHORTEST_GAP_S)

    def _visit_takers(self, before: Topology, now: Topology) -> None:
        for name, address in now.addresses.items():
            if name != now.myself and now.slots[name] & ~before.slots.get(name, 0):
                with (
                    suppress(ServerError),
                    Server(self._location, address, TAKER_TIMEOUT_S) as taker,
                ):
                    take_slots(taker, self._retirements, self._locate)
