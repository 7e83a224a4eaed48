"""An executor's placement: the latest map that it has heard of.

Nodes check every block against their own lease and map, and turn away executors of another store.
So a stale map here costs misses, and never a wrong answer. Without etcd the last map stays in use.
"""

import logging
import random
import time
from collections.abc import Callable, Sequence
from functools import partial

from kvpact.membership.client import Client, EtcdError
from kvpact.membership.etcd import CACHE_S, Etcd
from kvpact.membership.location import Location
from kvpact.membership.storemap import StoreMap, unpack_map
from kvpact.membership.threads import start_beside
from kvpact.wire.links import EventLoop

QUIET_S = (4.0, 8.0)  # until a watch moves to another member
RETRY_S = (0.1, 1.0)

log = logging.getLogger(__name__)


class Follower:
    def __init__(self, location: Location, loop: EventLoop, changed: Callable[[], None]) -> None:
        self.nodes: Sequence[str] = ()
        self.owners: Sequence[str] = ()  # one node a range; replaced, never changed in place
        self.obstacle = f"{location} has not answered yet"
        self.scope = f"etcd/{location.name}"
        self.version = 0
        self.store_id = b""
        self._location, self._loop, self._changed = location, loop, changed
        self._revision = 0  # of the map in etcd, while that need not be read again
        self._packed_hash = 0
        start_beside(loop, self._follow)

    def _follow(self) -> None:
        etcd = Etcd(Client(self._location), self._location.name, time.monotonic)
        while True:
            try:
                self._watch(etcd, random.uniform(*QUIET_S))
            except EtcdError as error:
                self._revision = 0  # a failure may hide a new etcd
                self._loop.call_from_thread(partial(self._explain, str(error)))
                time.sleep(random.uniform(*RETRY_S))

    def _watch(self, etcd: Etcd, quiet_s: float) -> None:
        heard_s = time.monotonic()
        for pair in etcd.follow_map(self._revision, quiet_s):
            heard_s, self._revision = time.monotonic(), pair.mod_revision if pair else 0
            if pair is None:
                empty = f"no node has joined {self._location}"
                self._loop.call_from_thread(partial(self._explain, empty))
            elif hash(pair.value) != self._packed_hash:
                try:
                    store_map = unpack_map(pair.value)
                except ValueError as error:
                    raise EtcdError(f"the map in etcd is not a kvpact store's: {error}") from None
                self._packed_hash = hash(pair.value)
                owners = [store_map.nodes[index] for index in store_map.owners]
                self._loop.call_from_thread(partial(self._adopt, store_map, owners))
        if time.monotonic() - heard_s > quiet_s + CACHE_S:  # and so may a pause of this process
            self._revision = 0

    def _explain(self, obstacle: str) -> None:
        if not self.nodes:
            self.obstacle = obstacle
            self._changed()

    def _adopt(self, store_map: StoreMap, owners: Sequence[str]) -> None:
        self.nodes, self.owners, self.version = store_map.nodes, owners, store_map.version
        self.store_id, self.obstacle = store_map.store_id(self._location.name), ""
        log.info("map %d has %d store nodes", self.version, len(self.nodes))
        self._changed()
