"""An executor's placement: the latest map that it has heard of.

It keeps a question for the map open at one node, and moves on to another if that one is silent or
has lost etcd. It asks etcd only at its start, and when no node has confirmed a map. So etcd's load
does not grow with the ranks.

A stale map here costs misses, and never a wrong answer: see `fence` and `storemap`.

It never goes back to an earlier map. If etcd has, this rank may be the only one who knows. So it
tells each node that it asks what it has seen, and also asks the nodes of that earlier map.
"""

import logging
import time
from array import array
from collections.abc import Callable, Iterable, Sequence
from math import inf

from msgspec import msgpack

from kvpact.membership.finder import Finder, Seeds
from kvpact.membership.location import Location
from kvpact.membership.storemap import MAP_ID, MAX_NEWS_BYTES, StoreMap, unpack_map
from kvpact.membership.timing import ALIVE_TTL_S, CALL_TIMEOUT_S, ROUND_S
from kvpact.membership.trail import Trail
from kvpact.timing import NODE_SILENCE_S
from kvpact.wire.links import Link, Network, ProtocolError, Refusal
from kvpact.wire.store_messages import OF_ANOTHER_STORE, PURPOSE, AskMap, MapNews, dated

MAX_FAILURES = 20  # nodes in a row that do not answer, before etcd is asked
MAX_WANTED = 64
NEXT_SOURCE_S = NODE_SILENCE_S / 8  # tasks that wait for a map wait this long for one node alone
NOBODYS_TENURE = 1 << 32

_decode = msgpack.Decoder(MapNews).decode

log = logging.getLogger(__name__)


class Follower:
    def __init__(self, location: Location, network: Network, changed: Callable[[], None]) -> None:
        self.nodes: Sequence[str] = ()
        self.owners: Sequence[str] = ()  # one node a range; replaced, never changed in place
        self.since: Sequence[int] = ()  # the version that assigned each range
        self.obstacle = f"{location} has not answered yet"
        self.scope = f"etcd/{location.name}"
        self.store_id = b""
        self.id = b""  # of the map
        self.maps = self
        self._name, self._network, self._changed = location.name, network, changed
        self._map: StoreMap | None = None
        self._tenures: dict[str, int] = {}
        self._trail: Trail | None = None  # None while an earlier executor has seen a later map
        self._wanted: dict[int, float] = {}  # later versions that keys have named, and until when
        self._sources: list[tuple[str, bytes]] = []  # nodes and their stores' ids, next one first
        self._source: _Source | None = None
        self._overdue: list[_Source] = []  # asked for a wanted map before that one, and still open
        self._ask_s = 0.0
        self._failures = self._unconfirmed = 0  # nodes in a row with no answer, and with no lease
        self._finder = Finder(location, network.loop, self._found, self._not_found)

    @property
    def is_behind(self) -> bool:
        return self._trail is None

    @property
    def version(self) -> int:
        return self._map.version if self._map else 0

    def tenure(self, node: str) -> int:
        return self._tenures[node]

    def leased(self) -> int:
        return dated(time.time()) if self._trail else NOBODYS_TENURE

    def unmoved(self, map_ids: bytes, places: Iterable[int]) -> list[bool]:
        assert self._map
        return self._map.unmoved(map_ids, places)

    def lacks(self, map_ids: bytes) -> bool:
        return _latest_version(map_ids) > self.version

    is_moving = False

    def holders(self, place: int) -> Sequence[str]:
        return ()

    def awaits(self, map_ids: bytes | int, node: str = "") -> bool:
        if isinstance(map_ids, int):
            map_ids = MAP_ID.pack(map_ids, 0)
        if self._map is None or not self.lacks(map_ids):
            return False
        version, now = _latest_version(map_ids), self._network.loop.now
        if version not in self._wanted and len(self._wanted) < MAX_WANTED:
            self._wanted[version] = now + CALL_TIMEOUT_S  # every node has read it by then
            self._move_on(0)
            self.tick()
        return now < self._wanted.get(version, -inf)

    def tick(self) -> None:
        self._pass_over_silent_source()
        if source := self._source:
            if source.silent_s > NODE_SILENCE_S:
                self._lost_source()
        elif not self._sources:
            self._finder.look()
        elif self._network.loop.now >= self._ask_s:
            address, store_id = self._sources.pop(0)
            self._sources.append((address, store_id))
            self._source = _Source(address, self._network, store_id, self._heard, self._lost_source)
            self._source.ask(self.id, self._latest)

    def _pass_over_silent_source(self) -> None:
        """A wanted map is due before a silent node would be given up, so the next one is asked too.
        The first may only be far away, so its answer still counts."""
        for source in self._overdue[:]:
            if not self._is_wanting or source.silent_s > NODE_SILENCE_S:
                source.close()
                self._overdue.remove(source)
        another_is_left = len(self._overdue) + 1 < len(self._sources)
        asked = self._source
        if asked and asked.silent_s > NEXT_SOURCE_S and self._is_wanting and another_is_left:
            asked.heard, asked.lost = self._read_map, lambda _: None
            self._overdue.append(asked)
            self._source = None

    @property
    def _is_wanting(self) -> bool:
        return self._network.loop.now < max(self._wanted.values(), default=-inf)

    @property
    def _latest(self) -> Trail:
        return self._trail or self._finder.noted

    # What nodes say.

    def _heard(self, news: MapNews) -> None:
        self._failures = 0
        self._read_map(news)
        if news.leased:
            self._unconfirmed = 0
        if self._is_wanting:
            self._move_on(0)
        elif news.leased and self._source:
            self._source.ask(self.id, self._latest)
        else:
            self._unconfirmed += 1
            self._move_on(self._network.rng.uniform(ALIVE_TTL_S / 2, ALIVE_TTL_S))

    def _read_map(self, news: MapNews) -> None:
        if news.packed_map and news.map_id != self.id:
            try:
                self._consider(unpack_map(news.packed_map), news.leased)
            except ValueError as error:
                raise ProtocolError(f"a map that cannot be read: {error}") from None

    def _consider(self, heard: StoreMap, confirmed: bool) -> None:
        own = self._map
        follows = own is None or heard.descends_from(*MAP_ID.unpack(own.id))
        if follows or (confirmed and not self._is_past(heard)):
            self._adopt(heard)

    def _is_past(self, heard: StoreMap) -> bool:
        own = self._map
        return own is not None and (
            own.descends_from(*MAP_ID.unpack(heard.id)) or self._latest.contradicts(heard)
        )

    def _lost_source(self, cause: str = "") -> None:
        if cause == OF_ANOTHER_STORE:  # as all are after a restore of etcd
            self._finder.look()
        self._failures, self._unconfirmed = self._failures + 1, self._unconfirmed + 1
        self._move_on(0 if self._is_wanting else self._network.rng.uniform(ROUND_S / 4, ROUND_S))

    def _move_on(self, gap_s: float) -> None:
        if self._source:
            self._source.close()
        self._source, self._ask_s = None, self._network.loop.now + gap_s
        if self._failures >= MAX_FAILURES or self._unconfirmed >= len(self._sources):
            self._failures = self._unconfirmed = 0
            self._finder.look()

    # What etcd says.

    def _found(self, heard: StoreMap) -> None:
        if not self._is_past(heard):
            self._adopt(heard)
        elif heard.id != self.id:
            others = [(node, heard.store_id(self._name)) for node in heard.nodes]
            new = [other for other in others if other not in self._sources]
            self._sources[:0] = self._network.rng.sample(new, len(new))

    def _not_found(self, obstacle: str, seeds: Seeds | None) -> None:
        if self._map is None:
            self.obstacle = obstacle
            self._changed()
            if seeds:
                self._use_sources(seeds)

    def _adopt(self, store_map: StoreMap) -> None:
        self._map, nodes = store_map, store_map.nodes
        self._wanted.clear()  # tasks that still wait will ask again
        seeds = Seeds(store_map.store_id(self._name), nodes, Trail.of(store_map))
        self._use_sources(seeds)
        if self._trail or not self._finder.noted.contradicts(store_map):
            self._trail = seeds.trail
            self._finder.remember(seeds)
        self.nodes, self.owners = nodes, [nodes[index] for index in store_map.owners]
        self.since = store_map.since
        self.id, self._tenures, self.obstacle = store_map.id, store_map.tenure_of, ""
        log.info("map %d has %d store nodes", store_map.version, len(nodes))
        self._changed()

    def _use_sources(self, seeds: Seeds) -> None:
        self.store_id = seeds.store_id
        sources = [(node, seeds.store_id) for node in seeds.nodes]
        if set(sources) != set(self._sources):
            self._sources = self._network.rng.sample(sources, len(sources))


def _latest_version(map_ids: bytes) -> int:
    return int(max(MAP_ID.iter_unpack(map_ids))[0])


class _Source:
    """The link to the node that is being asked."""

    def __init__(
        self,
        address: str,
        network: Network,
        store_id: bytes,
        heard: Callable[[MapNews], None],
        lost: Callable[[str], None],
    ) -> None:
        self.asked_s = network.loop.now  # it always owes an answer
        self._loop, self.heard, self.lost = network.loop, heard, lost
        self._link: Link | None = None
        self._question = b""
        self._closed = False
        self.attempt = network.dial(address, PURPOSE, store_id, self._opened, self._failed)

    @property
    def silent_s(self) -> float:
        return self._loop.now - max(self.asked_s, self.attempt.started_s)

    def ask(self, known_map_id: bytes, trail: Trail) -> None:
        question = AskMap(known_map_id, msgpack.encode(trail))
        self.asked_s, self._question = self._loop.now, msgpack.encode(question)
        if self._link:
            self._link.send(self._question)

    def close(self) -> None:
        self._closed = True
        self.attempt.abandon()

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        self.heard(_decode(message))

    def on_close(self, cause: str) -> None:
        if not self._closed:
            self.lost(cause)

    def _opened(self, link: Link, _: bytes) -> None:
        self._link, link.handler, link.max_message = link, self, MAX_NEWS_BYTES
        link.send(self._question)

    def _failed(self, refusal: Refusal) -> None:
        self.on_close(refusal.reason)
