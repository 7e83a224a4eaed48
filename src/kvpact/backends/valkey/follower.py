"""Follows a cluster's hash slots as they move, on a thread that no operation waits for."""

import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, Full, Queue

from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.reclaim import reclaim_slots
from kvpact.backends.valkey.server import Server, ServerError
from kvpact.backends.valkey.topology import Topology
from kvpact.wire.links import EventLoop

TOPOLOGY_GAP_S = (1.0, 3.0)
SHORTEST_GAP_S = 0.25  # a slot that is on its way turns blocks away for as long as that takes


class TopologyFollower:
    def __init__(
        self,
        location: ValkeyLocation,
        loop: EventLoop,
        servers: Callable[[], list[str]],
        adopt: Callable[[Topology], None],
    ) -> None:
        """`servers` gives those to try in turn. `adopt` is called on the loop's thread."""
        self._location, self._call_loop = location, loop.call_from_thread
        self._servers, self._adopt = servers, adopt
        self._redirecting: Queue[str] = Queue(maxsize=1)

    def redirected(self, address: str) -> None:
        """The server has turned a block away, so it knows more than this executor."""
        with suppress(Full):
            self._redirecting.put_nowait(address)

    def run(self) -> None:
        while True:
            try:
                addresses = [self._redirecting.get(timeout=random.uniform(*TOPOLOGY_GAP_S))]
            except Empty:  # a server that is gone cannot say so itself
                addresses = self._servers()
            for address in addresses:
                with suppress(ServerError), Server(self._location, address) as server:
                    self._call_loop(partial(self._adopt, server.topology()))
                    reclaim_slots(server)
                    break
            time.sleep(SHORTEST_GAP_S)
