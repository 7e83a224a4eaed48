"""Takes a verdict to its write, if the write's hash slot has moved since, or is on its way.

It counts as told only once it has arrived. So the executor goes on owing it, and a successor or a
courier takes it over.
"""

import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from queue import SimpleQueue

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.jobs import MOVED
from kvpact.backends.valkey.keys import slot_of_key
from kvpact.backends.valkey.link import start_thread
from kvpact.backends.valkey.location import ValkeyLocation
from kvpact.backends.valkey.server import Server
from kvpact.net.links import EventLoop

TIMEOUT_S = 0.5
GAP_S = 0.05
LIFE_S = 600.0  # after which a slot's move counts as stuck. Exact keys still find the write

Verdict = tuple[bytes, bytes, int]
"""A step, a block's key and a write's ticket."""


@dataclass
class _Parcel:
    verdicts: list[Verdict]
    done: Callable[[], None]
    since_s: float


class Forwarder:
    def __init__(
        self,
        location: ValkeyLocation,
        loop: EventLoop,
        owner: Callable[[int], str],
        redirected: Callable[[str], None],
    ) -> None:
        """`owner` gives a hash slot's server. `redirected` is told of one that refused."""
        self._location, self._call_loop = location, loop.call_from_thread
        self._owner, self._redirected = owner, redirected
        self._parcels: SimpleQueue[_Parcel] = SimpleQueue()
        self._started = False

    def forward(self, verdicts: list[Verdict], done: Callable[[], None]) -> None:
        """Called on the loop's thread, as `done` will be."""
        self._parcels.put(_Parcel(verdicts, done, time.monotonic()))
        if not self._started:
            self._started = True
            start_thread(self._run)

    def _run(self) -> None:
        parcels: list[_Parcel] = []
        while True:
            while not (parcels and self._parcels.empty()):
                parcels.append(self._parcels.get())
            arrived = self._deliver({verdict for each in parcels for verdict in each.verdicts})
            now_s = time.monotonic()
            for parcel in parcels:
                is_over = now_s - parcel.since_s >= LIFE_S
                parcel.verdicts = [v for v in parcel.verdicts if not (is_over or v in arrived)]
                if not parcel.verdicts:
                    self._call_loop(parcel.done)
            parcels = [parcel for parcel in parcels if parcel.verdicts]
            time.sleep(GAP_S)

    def _deliver(self, verdicts: set[Verdict]) -> set[Verdict]:
        by_address = defaultdict(list)
        for verdict in verdicts:
            by_address[self._owner(slot_of_key(verdict[1]))].append(verdict)
        arrived = set()
        for address, some in by_address.items():
            with suppress(ServerError), Server(self._location, address, TIMEOUT_S) as server:
                server.load_library()  # it may be new, and have had no link
                for step, key, ticket in some:
                    name, *more = step.split()
                    words = name, key, b"%016x" % ticket, *more
                    if server.call(*words)[0] == MOVED:
                        self._redirected(address)
                    else:
                        arrived.add((step, key, ticket))
        return arrived
