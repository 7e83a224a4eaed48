"""What a store keeps in etcd, as plain data. Keys are relative to the store's prefix.

Nothing is only there: nodes remember the map and the log, and put back whatever etcd has lost.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

from msgspec import DecodeError, Struct, json

from kvpact.cluster.map.storemap import StoreMap, Volume, decode_map, encode_map, names
from kvpact.protocol.version import OLDEST_LEVEL

MAP = "volumes"
MAP_ID = "volumes-id"  # so that the map, which is large, is read only when it has changed
LOG_HEAD = "log"  # see `etcd_log`
LOG_PAGES = "log/"
PASSING_PAGES = "passing/"
# These vanish by themselves: the first two about two seconds after their node falls silent.
LIVE = "live/"  # a node's record, by its name
AT = "at/"  # the same, by its address, and without its report
RESTARTING = "restarting/"  # a node that has stopped for a planned restart, by its name
MISSING = "missing/"  # by an editor's name: the members that do not answer its polls

EDITORS = 3  # the first live nodes by name read every record, and change the map
SMALL_STORE = 64  # nodes. In a larger one most keep no record; see `node.attendance`

Entries = Mapping[str, tuple[bytes, int]]  # each key's value, and the revision of its last change


class Report(Struct, frozen=True, omit_defaults=True):
    """What a node has to say of its handovers."""

    clean_at: int = 0  # it has no block that the map of this version gives to another node
    strays: tuple[int, ...] = ()  # it has blocks of these ranges, for which no map has listed it
    of: int = 0  # so many ranges


class Record(Struct, frozen=True):
    """What a running node says of itself."""

    volume: Volume
    process: str  # random
    formerly: str = ""  # its directory's name in a map by addresses
    report: Report = Report()
    has_read_log: bool = False  # of etcd
    rack: str = ""
    level: int = OLDEST_LEVEL  # the highest that it speaks
    started_s: float = 0.0  # the date
    memory_bytes: int = 0
    drives_bytes: int = 0
    is_weighed: bool = True  # or else its weight is a stopgap, by which no other node may go


@dataclass(frozen=True)
class Snapshot:
    """A store's keys at one instant: all records, or one node's own and the editors'."""

    revisions: Mapping[str, int]  # of each key's last change
    map: StoreMap | None
    packed_map: bytes
    records: Mapping[str, Record]  # by name
    occupants: Mapping[str, Record]  # by address; only the node's own
    restarting: frozenset[str]
    live_count: int
    log_head: bytes
    missing: Mapping[str, frozenset[str]] = field(default_factory=dict)  # see MISSING

    def unchanged(self, *keys: str) -> dict[str, int]:
        return {key: self.revisions.get(key, 0) for key in keys}

    @property
    def editors(self) -> list[str]:
        return sorted(self.records)[:EDITORS]

    @property
    def is_crowded(self) -> bool:
        return self.live_count > SMALL_STORE

    @property
    def is_large(self) -> bool:
        return self.is_crowded or is_large(self.map)

    @cached_property
    def running(self) -> dict[str, Volume]:
        """By name, the nodes that have a record or answer an editor. Needs every record."""
        lists = [self.missing[e] for e in self.editors if e in self.missing]
        polled = self.map.members if self.map and is_large(self.map) else ()
        answering = {m.name: m for m in polled if any(m.name not in each for each in lists)}
        return answering | {name: record.volume for name, record in self.records.items()}

    @property
    def nodes(self) -> list[str]:
        """The addresses of the members, and of those about to be."""
        kept_out = names(self.map.drained) - names(self.map.members) if self.map else set()
        addresses = {m.name: m.address for m in (self.map.members if self.map else ())}
        addresses |= {n: r.volume.address for n, r in self.records.items() if n not in kept_out}
        return sorted(set(addresses.values()))

    @property
    def unwanted(self) -> set[str]:
        """The addresses of the drained nodes, whether or not they have left."""
        return {volume.address for volume in self.map.drained} if self.map else set()

    @property
    def draining(self) -> set[str]:
        """Those of them that have not."""
        drained = names(self.map.drained) if self.map else ()
        return {m.address for m in self.map.members if m.name in drained} if self.map else set()


@dataclass(frozen=True)
class Change:
    """One transaction."""

    expect: Mapping[str, int] = field(default_factory=dict)  # revisions; 0 for an absent key
    put: Mapping[str, bytes] = field(default_factory=dict)
    delete: tuple[str, ...] = ()  # a key that ends with a slash stands for all under it
    cause: str = ""  # for the log
    lease: int = 0  # with which the keys that it puts vanish


def is_large(store_map: StoreMap | None) -> bool:
    return store_map is not None and len(store_map.members) > SMALL_STORE


def publish(snapshot: Snapshot, new: StoreMap, cause: str = "") -> Change:
    """It fails if the map has changed since the snapshot."""
    put = {MAP: encode_map(new), MAP_ID: new.id.pack()}
    return Change(snapshot.unchanged(MAP_ID), put, cause=f"map {new.version}: {cause}")


def small_keys(node: Volume | None) -> list[tuple[str, int]]:
    """What to read beside the map, with the most keys under each prefix (0 for all). LIVE comes
    first, since its count is wanted."""
    shared = [(MAP_ID, 0), (LOG_HEAD, 0)]
    if node is None:
        return [(LIVE, 0), (RESTARTING, 0), (MISSING, 0), *shared]
    own = [(LIVE + node.name, 0), (AT + node.address, 0), (RESTARTING + node.name, 0)]
    return [(LIVE, EDITORS), *own, *shared]


def read_snapshot(entries: Entries, packed_map: bytes, live_count: int) -> Snapshot:
    """Raises ValueError if the entries are not a store's."""

    def under(prefix: str) -> dict[str, bytes]:
        return {k[len(prefix) :]: v for k, (v, _) in entries.items() if k.startswith(prefix)}

    try:
        return Snapshot(
            {key: revision for key, (_, revision) in entries.items()},
            decode_map(packed_map) if packed_map else None,
            packed_map,
            {name: read_record(value) for name, value in sorted(under(LIVE).items())},
            {address: read_record(value) for address, value in under(AT).items()},
            frozenset(under(RESTARTING)),
            live_count,
            entries.get(LOG_HEAD, (b"", 0))[0],
            {e: json.decode(value, type=frozenset[str]) for e, value in under(MISSING).items()},
        )
    except (ValueError, DecodeError) as error:
        raise ValueError(f"its keys in etcd are not a kvpact store's: {error}") from None


@lru_cache(4096)
def read_record(value: bytes) -> Record:
    """Raises ValueError."""
    try:
        return json.decode(value, type=Record)
    except DecodeError as error:
        raise ValueError(str(error)) from None
