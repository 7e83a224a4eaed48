"""Follows hash slots and retirements, and renews terms, on a thread that no operation waits for."""

import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, Full, Queue

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.handover import Locate, take_slots
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.retirements import Retirements
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.term import renew_term
from kvpact.backends.valkey.topology import Topology
from kvpact.wire.links import EventLoop

TOPOLOGY_GAP_S = (1.0, 3.0)
TERM_GAP_S = (0.0, 0.25)  # while few others dial, so that a break has most of a term to heal in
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
        displaced: Callable[[dict[str, float]], None],
        retirements: Retirements,
        locate: Locate,
    ) -> None:
        """`servers` gives those to try in turn. `reached` is told an address, the process that
        answered there, and when it was dialled. `displaced` is told, by members' names, when
        another stood in for them. Those two and `adopt` are called on the loop's thread."""
        self.may_move = False  # as in `Setup`
        self._location, self._call_loop = location, loop.call_from_thread
        self._servers, self._adopt, self._reached = servers, adopt, reached
        self._displaced, self._retirements, self._locate = displaced, retirements, locate
        self._redirecting: Queue[str] = Queue(maxsize=1)

    def redirected(self, address: str) -> None:
        """The server has turned a block away, so it knows more than this executor."""
        with suppress(Full):
            self._redirecting.put_nowait(address)

    def run(self, known: Topology) -> None:
        is_needed = True  # to keep a term going
        while True:
            gap_s = random.uniform(*(TERM_GAP_S if self.may_move and is_needed else TOPOLOGY_GAP_S))
            is_needed = True
            try:
                addresses = [self._redirecting.get(timeout=gap_s)]
            except Empty:  # a server that is gone cannot say so itself
                addresses = self._servers()
            for address in addresses:
                with suppress(ServerError), Server(self._location, address) as server:
                    process = server.process()
                    self._call_loop(partial(self._reached, address, process, server.dialled_s))
                    before, known = known, server.topology()
                    if known.clustered:
                        self._call_loop(partial(self._adopt, known))
                        self._visit_takers(before, self._locate(known))
                        self._hear_testimony(server)
                        take_slots(server, self._retirements, self._locate)
                    else:
                        is_needed = renew_term(server, self.may_move).gap_s >= SHORTEST_GAP_S
                    self._retirements.exchange(server)
                    break
            time.sleep(SHORTEST_GAP_S)

    def _hear_testimony(self, witness: Server) -> None:
        asked_s, answer = time.monotonic(), witness.call("displaced")
        times_s = {name.decode(): asked_s - ago_ms / 1000 for name, ago_ms in answer}
        self._call_loop(partial(self._displaced, times_s))

    def _visit_takers(self, before: Topology, now: Topology) -> None:
        for name, address in now.addresses.items():
            if name != now.myself and now.slots[name] & ~before.slots.get(name, 0):
                with (
                    suppress(ServerError),
                    Server(self._location, address, TAKER_TIMEOUT_S) as taker,
                ):
                    take_slots(taker, self._retirements, self._locate)
