"""A rank's placement: the latest map that it has heard of.

It keeps a question for the map open at one node, and moves on to another if that one is silent or
has lost etcd. It asks etcd only at its start, and while no node confirms a map. So etcd's load does
not grow with the ranks.

A stale map costs misses, and never a wrong answer. A rank never goes back to an earlier one. If
etcd has, the rank's question tells the nodes so, and they skip ahead.
"""

import logging
from array import array
from collections.abc import Callable, Iterable, Sequence
from math import inf
from typing import Protocol

from msgspec import msgpack

from kvpact.cluster.etcd.location import Location
from kvpact.cluster.map.differences import apply_difference
from kvpact.cluster.map.relocations import Relocations
from kvpact.cluster.map.storemap import MAX_NEWS_BYTES, MapId, StoreMap, unpack_map
from kvpact.cluster.map.succession import succession_of
from kvpact.cluster.rank.finder import Finder
from kvpact.cluster.timing import ALIVE_TTL_S, CALL_TIMEOUT_S, ROUND_S
from kvpact.keys.seconds import Succession
from kvpact.net.links import EventLoop, Link, Network, ProtocolError, Refusal
from kvpact.protocol.messages import PURPOSE, AskMap, MapNews
from kvpact.protocol.revocations import store_id
from kvpact.timing import NODE_SILENCE_S

MAX_WANTED = 64
NEXT_SOURCE_S = NODE_SILENCE_S / 8  # tasks that wait for a map wait this long for one node alone
UNCONFIRMED_S = 2.5 * NODE_SILENCE_S  # then etcd is asked; one silent node takes less

_decode = msgpack.Decoder(MapNews).decode

log = logging.getLogger(__name__)


class Finds(Protocol):
    """As `Finder`."""

    def look(self) -> None: ...

    def remember(self, nodes: Sequence[str]) -> None: ...

    def close(self) -> None: ...


MakeFinder = Callable[
    [Location, EventLoop, Callable[[StoreMap], None], Callable[[str, Sequence[str]], None]], Finds
]


class Follower:
    def __init__(
        self,
        location: Location,
        network: Network,
        changed: Callable[[], None],
        make_finder: MakeFinder = Finder,
    ) -> None:
        self.nodes: Sequence[str] = ()
        self.owners: Sequence[str] = ()  # one node a range; replaced, never changed in place
        self.since: Sequence[int] = ()  # the version that assigned each range
        self.racks: dict[str, str] = {}
        self._succession: tuple[StoreMap, list[Succession]] | None = None  # once needed
        self.current: StoreMap | None = None
        self.origin, self.version, self.is_moving, self.has_absent = 0, 0, False, False
        self.obstacle = f"{location} has not answered yet"
        self.scope, self._store_id = location.scope, store_id(location.scope)
        self.maps = self
        self._network, self._changed = network, changed
        self._id = MapId()
        self._holders: dict[int, list[str]] = {}
        self._relocations: Relocations | None = None
        self._wanted: dict[int, float] = {}  # later versions that nodes have named, and until when
        self._sources: list[str] = []  # the next one first
        self._source: _Source | None = None
        self._overdue: list[_Source] = []  # asked for a wanted map before that one, and still open
        self._ask_s = 0.0
        self._look_s = -inf  # in etcd, unless a node that is in touch with it answers first
        self._finder = make_finder(location, network.loop, self._found, self._not_found)

    @property
    def racks_since(self) -> int:
        return self.current.racks_since if self.current else 0

    def name_at(self, address: str) -> str:
        members = self.current.members if self.current else ()
        return next((each.name for each in members if each.address == address), "")

    def holders(self, place: int) -> Sequence[str]:
        return self._holders.get(place % len(self.owners), ())

    def succession(self, place: int, with_draining: bool) -> Iterable[str]:
        if not (current := self.current):
            return ()
        if not self._succession or self._succession[0] is not current:
            self._succession = current, [succession_of(current, each) for each in (False, True)]
        return self._succession[1][with_draining](place)

    def awaits(self, version: int, node: str = "") -> bool:
        if not 0 < self.version < version:
            return False
        now = self._network.loop.now
        if version not in self._wanted and len(self._wanted) < MAX_WANTED:
            self._wanted[version] = now + CALL_TIMEOUT_S  # every node has read it by then
            self._prefer([node] if node else [])
            self._move_on(0)
            self.tick()
        return now < self._wanted.get(version, -inf)

    def tick(self) -> None:
        now = self._network.loop.now
        if now > self._look_s:
            self._finder.look()
        self._pass_over_silent_source()
        if source := self._source:
            if source.silent_s > NODE_SILENCE_S:
                self._lost_source()
        elif self._sources and now >= self._ask_s:
            self._sources.append(address := self._sources.pop(0))
            heard, lost = self._heard, self._lost_source
            self._source = _Source(address, self._network, self._store_id, heard, lost)
            self._source.ask(self._id)

    def close(self) -> None:
        for source in filter(None, (self._source, *self._overdue)):
            source.close()
        self._finder.close()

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
            asked.heard, asked.lost = self._read_map, lambda: None
            self._overdue.append(asked)
            self._source = None

    @property
    def _is_wanting(self) -> bool:
        return self._network.loop.now < max(self._wanted.values(), default=-inf)

    # What nodes say.

    def _heard(self, news: MapNews) -> None:
        self._read_map(news)
        is_confirmed = news.in_touch and MapId.unpack(news.map_id).origin == self._id.origin
        if is_confirmed:
            self._look_s = self._network.loop.now + UNCONFIRMED_S
        if self._relocations and news.map_id == self._id.pack():
            known = self._relocations
            before = known.all
            known.merge(news.relocations)
            known.note_etcd(is_confirmed, self._network.loop.now)
            if known.all != before:
                self._reroute(known)
        if self._is_wanting:
            self._move_on(0)
        elif is_confirmed and self._source:
            self._source.ask(self._id)
        else:
            self._move_on(self._network.rng.uniform(ALIVE_TTL_S / 4, ALIVE_TTL_S / 2))

    def _read_map(self, news: MapNews) -> None:
        if MapId.unpack(news.map_id).follows(self._id):
            try:
                heard = unpack_map(news.packed_map) if news.packed_map else None
                if news.difference and self.current:
                    heard = apply_difference(self.current, news.difference)
                if heard:
                    self._adopt(heard)
            except ValueError as error:
                raise ProtocolError(f"a map that cannot be read: {error}") from None

    def _lost_source(self) -> None:
        self._move_on(0 if self._is_wanting else self._network.rng.uniform(ROUND_S / 4, ROUND_S))

    def _move_on(self, gap_s: float) -> None:
        if self._source:
            self._source.close()
        self._source, self._ask_s = None, self._network.loop.now + gap_s

    def _prefer(self, nodes: Sequence[str]) -> None:
        first = self._network.rng.sample(nodes, len(nodes))
        self._sources = list(dict.fromkeys((*first, *self._sources)))

    # What etcd says.

    def _found(self, heard: StoreMap) -> None:
        if heard.id > self._id or heard.id.origin != self._id.origin:
            self._look_s = self._network.loop.now + UNCONFIRMED_S
            self._adopt(heard)
        elif heard.id != self._id:
            self._prefer(heard.nodes)

    def _not_found(self, obstacle: str, seeds: Sequence[str]) -> None:
        if new := sorted(set(seeds).difference(self._sources)):
            self._prefer(new)
            self._look_s = self._network.loop.now + UNCONFIRMED_S
        if not self.version:
            self.obstacle = obstacle
            self._changed()

    def _adopt(self, store_map: StoreMap) -> None:
        nodes = store_map.nodes
        self._wanted.clear()  # tasks that still wait will ask again
        if set(nodes) != set(self._sources):
            self._sources = self._network.rng.sample(nodes, len(nodes))
        if nodes != self.nodes:
            self._finder.remember(nodes)
        if self._source and self._source.address not in nodes:
            self._move_on(0)
        elif self.nodes and (drawn := self._network.rng.choice(nodes)) not in self.nodes:
            # So each newcomer gets its part of the ranks, and the first nodes do not keep them all.
            self._prefer([drawn])
            self._move_on(0)
        self._id, self.obstacle = store_map.id, ""
        self.origin, self.version, _ = store_map.id
        self.owners, self.since = [nodes[index] for index in store_map.owners], store_map.since
        self.current, self.racks = store_map, store_map.racks_by_address()
        self.has_absent = bool(store_map.absent)
        self._relocations = (self._relocations or Relocations(store_map)).follow(store_map)
        log.info("map %d has %d store nodes", store_map.version, len(nodes))
        self._reroute(self._relocations)

    def _reroute(self, relocations: Relocations) -> None:
        self.nodes, self._holders = relocations.nodes(), relocations.holders()
        self.is_moving = bool(self._holders)
        self._changed()


class _Source:
    """The link to the node that is being asked."""

    def __init__(
        self,
        address: str,
        network: Network,
        store_id: bytes,
        heard: Callable[[MapNews], None],
        lost: Callable[[], None],
    ) -> None:
        self.address, self.asked_s = address, network.loop.now  # it always owes an answer
        self._loop, self.heard, self.lost = network.loop, heard, lost
        self._link: Link | None = None
        self._question = b""
        self._closed = False
        self.attempt = network.dial(address, PURPOSE, store_id, self._opened, self._failed)

    @property
    def silent_s(self) -> float:
        return self._loop.now - max(self.asked_s, self.attempt.started_s)

    def ask(self, known: MapId) -> None:
        self.asked_s, self._question = (
            self._loop.now,
            msgpack.encode(AskMap(known.pack(), takes_difference=True)),
        )
        if self._link:
            self._link.send(self._question)

    def close(self) -> None:
        self._closed = True
        self.attempt.abandon()

    def on_frame(self, message: bytes, sums: "array[int]", slice_bytes: int) -> None:
        self.heard(_decode(message))

    def on_close(self, cause: str) -> None:
        if not self._closed:
            self.lost()

    def _opened(self, link: Link, _: bytes) -> None:
        self._link, link.handler, link.max_message = link, self, MAX_NEWS_BYTES
        link.send(self._question)

    def _failed(self, refusal: Refusal) -> None:
        self.on_close(refusal.reason)
