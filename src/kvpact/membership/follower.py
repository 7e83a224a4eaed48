"""An executor's placement: the latest map that it has heard of.

Nodes check every block against their own lease and map, so a stale map here costs misses, and
never a wrong answer. Without etcd the last map stays in use.
"""

import logging
import random
import time
from collections.abc import Callable, Sequence
from functools import partial

from kvpact.membership.etcd import Etcd, EtcdError
from kvpact.membership.location import Location
from kvpact.membership.storemap import RANGES, StoreMap
from kvpact.membership.threads import start_beside
from kvpact.wire.links import EventLoop

QUIET_S = (4.0, 8.0)  # until a watch moves to another member
RETRY_S = (0.1, 1.0)

log = logging.getLogger(__name__)


class Follower:
    def __init__(self, location: Location, loop: EventLoop, changed: Callable[[], None]) -> None:
        self.nodes: Sequence[str] = ()
        self.obstacle = f"{location} has not answered yet"
        self.scope = f"etcd/{location.name}"
        self.version = 0
        self.store_id = b""
        self.owners: Sequence[str] = ()  # one node a range; replaced, never changed in place
        self._loop = loop
        self._changed = changed
        start_beside(loop, partial(self._follow, Etcd(location)))

    def route(self, hashes: Sequence[int]) -> list[str]:
        owners, mask = self.owners, RANGES - 1
        return [owners[value & mask] for value in hashes]

    def _follow(self, etcd: Etcd) -> None:
        known, empty = None, f"no node has joined {etcd.location}"
        while True:
            began_s = time.monotonic()
            try:
                for snapshot in etcd.follow_map(random.uniform(*QUIET_S)):
                    if snapshot.map is None:
                        self._loop.call_from_thread(partial(self._explain, empty))
                    elif snapshot.map != known:
                        known = snapshot.map
                        self._loop.call_from_thread(partial(self._adopt, known))
            except EtcdError as error:
                self._loop.call_from_thread(partial(self._explain, str(error)))
            if time.monotonic() - began_s < QUIET_S[0]:
                time.sleep(random.uniform(*RETRY_S))

    def _explain(self, obstacle: str) -> None:
        if not self.nodes:
            self.obstacle = obstacle
            self._changed()

    def _adopt(self, store_map: StoreMap) -> None:
        self.nodes, self.version, self.obstacle = store_map.nodes, store_map.version, ""
        self.owners = [store_map.nodes[place] for place in store_map.owners]
        log.info("map %d has %d store nodes", self.version, len(self.nodes))
        self._changed()
