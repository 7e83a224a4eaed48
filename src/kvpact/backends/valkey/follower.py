"""Follows hash slots and saved revocations, on a thread that no operation waits for."""

import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, Full, Queue

from kvpact.backends.valkey import log
from kvpact.backends.valkey.blankets import Blankets
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.members import Members
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology
from kvpact.net.links import EventLoop

TOPOLOGY_GAP_S = (1.0, 3.0)
SHORTEST_GAP_S = 0.25  # a slot that is on its way turns blocks away for as long as that takes


class TopologyFollower:
    def __init__(
        self,
        location: ValkeyLocation,
        loop: EventLoop,
        adopted: Callable[[], Topology | None],
        servers: Callable[[], list[str]],
        adopt: Callable[[Topology], None],
        reached: Callable[[str, str, float], None],
    ) -> None:
        """`servers` gives those to try in turn. `reached` is told an address, the process that
        answered there, and when it was dialled. It and `adopt` are called on the loop's thread."""
        self._location, self._call_loop = location, loop.call_from_thread
        self._servers, self._adopt, self._reached = servers, adopt, reached
        self._adopted, self._members = adopted, Members(location)
        self._redirecting: Queue[str] = Queue(maxsize=1)
        self._blankets, self.is_wanted = Blankets(location), True

    def redirected(self, address: str) -> None:
        """The server has turned a block away, so it knows more than this executor."""
        with suppress(Full):
            self._redirecting.put_nowait(address)

    def run(self) -> None:
        self._find_cluster()
        while self.is_wanted and (adopted := self._adopted()):
            self._members.note(adopted)
            try:
                addresses = [self._redirecting.get(timeout=random.uniform(*TOPOLOGY_GAP_S))]
            except Empty:  # a server that is gone cannot say so itself
                addresses = self._servers()
            for address in addresses:
                with suppress(ServerError), Server(self._location, address) as server:
                    process, topology = server.process(), server.topology()
                    self._call_loop(partial(self._reached, address, process, server.dialled_s))
                    if topology.clustered:
                        self._call_loop(partial(self._adopt, topology))
                    if topology.myself not in topology.idle:
                        log.catch_up(server)
                        self._blankets.close_open(server, adopted)
                    break
            time.sleep(SHORTEST_GAP_S)

    def _find_cluster(self) -> None:
        """Returns once the executor has a topology, as it soon does if a seed answers."""
        look_s = time.monotonic() + SHORTEST_GAP_S
        while self.is_wanted and not self._adopted():
            if time.monotonic() >= look_s:
                if (topology := self._members.find()) and not self._adopted():
                    self._call_loop(partial(self._adopt, topology))
                look_s = time.monotonic() + random.uniform(*TOPOLOGY_GAP_S)
            time.sleep(SHORTEST_GAP_S)
