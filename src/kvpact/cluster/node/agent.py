"""Makes a node a member of a store in etcd, and runs its rounds on a thread beside its loop."""

import logging
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import SystemRandom
from typing import NamedTuple, TypeVar

from msgspec import DecodeError, json

from kvpact.cluster.etcd.client import Client, EtcdError, Gateway
from kvpact.cluster.etcd.location import Location
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.etcd.threads import start_beside
from kvpact.cluster.map.registry import Record
from kvpact.cluster.map.storemap import Volume, names, unpack_map
from kvpact.cluster.node.member import Member
from kvpact.cluster.node.rounds import Rounds, step_aside
from kvpact.cluster.node.sealing import Sealing
from kvpact.cluster.node.weight import Standing
from kvpact.cluster.rank.finder import read_seeds
from kvpact.cluster.timing import HURRIED_ROUND_S, PATIENCE_S
from kvpact.net.address import join_address, split_address
from kvpact.net.links import Network
from kvpact.node.serve.node import Node
from kvpact.node.volume.notes import ETCD, MEMBERS, STANDING, Notes
from kvpact.notes import cache_path, write_note
from kvpact.protocol.revocations import store_id

MAX_STORES = 4  # whose maps a directory remembers, so that a mistyped name costs it none

T = TypeVar("T")

log = logging.getLogger(__name__)


class _Saved(NamedTuple):
    endpoints: tuple[str, ...]  # of the etcd that the map is from
    packed_map: bytes


class _KnownEtcd(NamedTuple):
    endpoints: tuple[str, ...] = ()  # any change of them is the operator's word for another etcd
    cluster_id: int = 0


def dialable(address: str) -> str:
    """In its one spelling. Raises ValueError."""
    host, port = split_address(address)
    if not port or set(host) <= set("0.:"):
        raise ValueError(f"executors cannot dial {address}; give --advertise with what they can")
    return join_address(host, port)


def _decoded(read: Callable[[], bytes]) -> dict[str, _Saved]:
    with suppress(OSError, DecodeError, ValueError):
        return json.decode(read(), type=dict[str, _Saved])
    return {}


def _standing_in(note: bytes) -> Standing:
    with suppress(DecodeError, ValueError):
        return json.decode(note, type=Standing)
    return Standing()


def _etcd_in(note: bytes) -> _KnownEtcd:
    with suppress(DecodeError, ValueError):
        return json.decode(note, type=_KnownEtcd)
    return _KnownEtcd()


def _members(maps: dict[str, _Saved]) -> Iterator[Volume]:
    for saved in maps.values():
        with suppress(ValueError):
            yield from unpack_map(saved.packed_map).members


class Agent:
    def __init__(
        self,
        location: Location,
        node: Node,
        network: Network,
        address: str,
        node_id: bytes,
        formerly: str,
        notes: Notes,
        prepare: Callable[[Etcd], None],
    ) -> None:
        """`node_id` is empty unless it outlasts the process. `formerly` is as in `Record`, and
        `prepare` as in `rounds.Host`."""
        self.prepare = prepare
        self._location, self._loop, self._notes = location, node.loop, notes if node_id else None
        self._cached: Path = cache_path("map", str(location._replace(seeds=())), address)
        self._maps = self._read_maps()
        self._is_failing = self._has_left = False
        standing = _standing_in(notes.read_note(STANDING)) if node_id else Standing()
        name, stats = standing.name or node_id.hex() or address, node.index.stats
        volume = Volume(name, address, stats.capacity_bytes, bool(node_id))
        record = Record(
            volume,
            os.urandom(12).hex(),
            "" if standing.name else formerly,
            rack=node.rack,
            memory_bytes=stats.capacity_bytes,
            drives_bytes=stats.disk_capacity_bytes,
        )
        last = self._maps.get(location.name, _Saved(location.endpoints, b""))
        # A reboot may have made it a new node, which still knows whom to ask.
        peers = [each.address for each in _members(_decoded(self._cached.read_bytes))]
        known = (
            last.packed_map,
            sorted({*read_seeds(location), *(() if last.packed_map else peers)}),
        )
        store = store_id(location.scope)
        self.member = Member(network, store, record, node.logs, node.copying, *known)
        node.join(self.member)
        self._known_etcd = _etcd_in(notes.read_note(ETCD)) if node_id else _KnownEtcd()
        is_unchanged = self._known_etcd.endpoints == location.endpoints
        self._client = Client(location, self._known_etcd.cluster_id * is_unchanged, self._has_store)
        etcd = Etcd(self._client, location.name)
        is_own_etcd = not set(last.endpoints).isdisjoint(location.endpoints)
        self._rounds = Rounds(etcd, self.member, self, SystemRandom(), standing, is_own_etcd)
        if not last.packed_map:
            self._rounds.companions = {each.name for each in _members(self._maps)}
        start_beside(node.loop, self._run)
        sealing = Sealing(node, store, self.member, self._rounds, self)
        start_beside(node.loop, partial(sealing.run, self._client.copy, location.name))

    def leave(self) -> None:
        """Once the loop has ended, so that no round can go on."""
        self._has_left = True
        if self.member.has_left:
            log.info("drained; exiting")
        etcd, deadline_s = Etcd(self._client.copy(), self._location.name), self.now() + PATIENCE_S
        while not self.member.etcd_trouble and self.now() < deadline_s:
            with suppress(EtcdError):
                return step_aside(etcd, self.member.record, self.member.has_left)
            time.sleep(HURRIED_ROUND_S)
        log.warning("etcd does not answer, so this counts as a crash, not a restart")

    # As `rounds.Host`.

    def now(self) -> float:
        return time.clock_gettime(time.CLOCK_BOOTTIME)

    def on_loop(self, call: Callable[[], T]) -> T:
        results: list[T] = []
        done = threading.Event()

        def run() -> None:
            results.append(call())
            done.set()

        self._loop.call_from_thread(run)
        done.wait()
        return results[0]

    def save_map(self, packed_map: bytes) -> bool:
        name, endpoints = self._location.name, self._location.endpoints
        new = _Saved(endpoints if self._rounds.is_own_etcd else self._maps[name][0], packed_map)
        if self._maps.get(name) == new and not self._is_failing:
            return True
        others = [(other, saved) for other, saved in self._maps.items() if other != name]
        self._maps = dict([*others, (name, new)][-MAX_STORES:])
        try:
            if self._notes:
                self._notes.write_note(MEMBERS, json.encode(self._maps))
                with suppress(OSError):
                    write_note(self._cached, {name: new})
            else:
                write_note(self._cached, self._maps)
            self._is_failing = False
        except OSError as error:
            if not self._is_failing:
                log.warning(
                    "cannot save the map in %s (%s), so this node might not restart while etcd is "
                    "away",
                    "the data directory" if self._notes else self._cached,
                    error.strerror,
                )
            self._is_failing = True
        return not self._is_failing

    def save_standing(self, standing: Standing) -> bool:
        with suppress(OSError):
            if self._notes:
                self._notes.write_note(STANDING, json.encode(standing))
                return True
        return False

    def _has_store(self, gateway: Gateway) -> bool:
        """An etcd with no map may be a new one, in which the nodes are to put theirs back."""
        own, found = self._maps.get(self._location.name), Etcd(gateway, self._location.name)
        if not (own and own.packed_map and (packed_map := found.recent_map())):
            return True
        ours, theirs = unpack_map(own.packed_map), unpack_map(packed_map)
        lasting = names([each for each in (*ours.members, *ours.absent) if each.has_directory])
        return ours.id.origin == theirs.id.origin or not lasting.isdisjoint(names(theirs.members))

    def _note_etcd(self) -> None:
        known = _KnownEtcd(self._location.endpoints, self._client.cluster_id)
        if self._notes and known != self._known_etcd:
            self._known_etcd = known
            self._notes.try_to_write(ETCD, json.encode(known))

    def _read_maps(self) -> dict[str, _Saved]:
        return _decoded(
            partial(self._notes.read_note, MEMBERS) if self._notes else self._cached.read_bytes
        )

    def _run(self) -> None:
        said, well_s = "", self.now()  # most troubles end in a moment, and are worth no warning
        while not self._has_left:
            gap_s = self._rounds.run_one()
            obstacle = self.member.obstacle
            trouble = obstacle or self._rounds.trouble
            state = "nothing" if obstacle else "by its last map" if trouble else "as usual"
            if not trouble:
                self._note_etcd()
                if state != said:
                    log.info("serving in %s as %s", self._location, self.member.name)
                said, well_s = state, self.now()
            elif state != said and self.now() > well_s + PATIENCE_S:
                log.warning("serving %s: %s", said := state, trouble)
            time.sleep(gap_s)
