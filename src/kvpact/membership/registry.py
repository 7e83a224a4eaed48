"""What a store keeps in etcd, as plain data. Keys are relative to the store's prefix."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

from msgspec import DecodeError, Struct, json

from kvpact.identity import ID_BYTES
from kvpact.membership.storemap import Move, StoreMap, decode_map

MAP = "map"
OPENED = "opened"  # the last handover whose givers have all let go, and then perhaps NEEDS
RESTORED = "restored"  # a node has seen etcd go back in time; nobody serves until a new era
PROCESSES = "processes"  # of etcd itself: see `continuity`
ANCHOR = "anchor"  # written once, so a new revision shows that the keys were put back by hand
NODES = "nodes/"  # a node's record, rewritten whenever its key under ALIVE is made
ALIVE = "alive/"  # vanishes with an etcd lease, about two seconds after its node falls silent
WAITING = "waiting/"  # the node is alive, but nobody has vouched for this etcd to it yet
DRAIN = "drain/"  # the node must leave, and stay out until an operator removes the key
UNHEARD = b"unheard"  # its value, until the node has stopped serving or is said to be gone
RETIRED = "retired/"  # a generation's id in hex; the value is its name
LAST_RETIRED = "last-retired"  # the latest ids of those, so that the rest need not be read again

# Followed by a protocol version. Releases up to 0.3 cannot read it, which keeps their nodes out.
NEEDS = b", for kvpact nodes of at least protocol "
MAX_LAST_RETIRED = 16
EDITORS = 3  # the first living nodes by address read every key, and change the map
MAX_VOUCHED = 32  # nodes in one transaction; etcd allows it 128 operations

Entries = Mapping[str, tuple[bytes, int]]  # each key's value, and the revision of its last change


class NodeRecord(Struct, frozen=True, rename={"socket_id": "seat", "contents_id": "lineage"}):
    incarnation: str  # one process, for as long as it stays in touch with etcd
    socket_id: str  # the machine and socket, which two living processes cannot share
    contents_id: str  # changes whenever the node's blocks may have missed a write to its address
    applied: int  # it serves by no map older than this version
    capacity_bytes: int = 0
    away_s: float = 0  # it has stopped for a planned restart, and keeps its ranges this much longer
    on_probation: bool = False  # it was evicted, and has not yet lived long enough to be let in
    arena_id: str = ""  # of the blocks that last served the address; empty up to release 0.3
    keeps_blocks: bool = True  # they are in a data directory, and so may outlive the process
    loads: int = 0  # how many processes have been slow to load them since one last registered
    protocol: int = 0  # that it speaks to executors; 0 up to release 0.3
    has_saved: bool = True  # its memory has the version `applied`, which registering does not do
    shm_id: str = ""  # see `Applicant`; empty up to release 0.5
    follows: str = ""  # likewise
    copied: int | None = None  # as `Handover.copied`; None up to release 0.5, which copies nothing


class Waiting(Struct, frozen=True):
    caller: str  # the incarnation whose roll call this answers, if any
    remembers: bool  # it has served in this era, and finds nothing missing from etcd
    interrupted: bool = False  # this process has served, so it is not just starting
    saw_outage: bool = False  # it lost its lease to more than a short break of its own link
    slow: bool = False  # so slow to reach etcd that it could not call the roll
    within_lease: bool = False  # it remembers, and answered before its last process's lease ended


@dataclass(frozen=True)
class Snapshot:
    """A store's keys at one instant. Unless it is `whole`, it has only one node's own keys, and
    the first few under ALIVE and WAITING."""

    whole: bool
    revisions: Mapping[str, int]  # of each key's last change
    map: StoreMap | None
    packed_map: bytes
    opened: int
    least_protocol: int  # of a node that may join
    records: Mapping[str, NodeRecord]
    alive: frozenset[str]
    alive_count: int
    waiting: Mapping[str, Waiting]
    unwanted: frozenset[str]  # the nodes under DRAIN, whether or not they have left
    unheard: frozenset[str]  # those of them that may still serve placed keys
    last_retired: bytes
    processes: tuple[str, ...] = ()  # if it is whole
    listed_at: str = ""  # the revision of ANCHOR for which they were listed
    retired: frozenset[bytes] = frozenset()
    is_full: bool = False  # etcd answers, but lets no node register

    def unchanged(self, *keys: str) -> dict[str, int]:
        return {key: self.revisions.get(key, 0) for key in keys}

    @property
    def restored(self) -> bool:
        return RESTORED in self.revisions

    @property
    def handed_over(self) -> bool:
        """Whether the ranges of the last handover may be served."""
        return self.map is None or self.map.handover in (0, self.opened)

    @property
    def is_from_etcd(self) -> bool:
        """Or else it was made of a map that a node had saved."""
        return self.revisions.get(MAP) != 0

    @cached_property
    def copying(self) -> list[Move]:
        """The moves whose takers may still be fetching blocks, as far as its records tell."""
        if self.map is None:
            return []
        takers = {n: r.copied for n, r in self.records.items() if not r.away_s}
        return [
            move
            for move in self.map.moves
            if (copied := takers.get(move.taker)) is not None
            and copied < move.version
            and self.map.stands(move)
        ]

    @property
    def gone(self) -> frozenset[str]:
        """The drained nodes that have stopped serving, or that the operator has given up on."""
        return self.unwanted - self.unheard

    def may_restart(self, node: str) -> bool:
        """Whether it is given time for that. A leaver is, while it has blocks to hand over."""
        if node not in self.unwanted:
            return True
        is_member = self.map is not None and node in self.map.nodes
        return is_member and node in self.unheard and self.records[node].keeps_blocks

    @cached_property
    def restarting(self) -> dict[str, NodeRecord]:
        """The nodes that have stopped for a planned restart, or are loading. To drain one that has
        stopped is to end the wait for it."""
        return {
            node: record
            for node, record in self.records.items()
            if (record.away_s or record.loads)
            and self.may_restart(node)
            and self.revisions[NODES + node] > self.revisions.get(DRAIN + node, 0)
        }

    @property
    def draining(self) -> frozenset[str]:
        return self.unwanted.intersection(self.records)

    @property
    def nodes(self) -> list[str]:
        """The members, and those about to be."""
        return sorted({*self.records, *(self.map.nodes if self.map else ())})

    @property
    def missing(self) -> list[str]:
        """The nodes that were evicted, and have neither come back nor been drained."""
        lost = self.map.lost if self.map else ()
        return sorted(set(lost) - self.records.keys() - self.unwanted)

    @cached_property
    def first_waiting(self) -> str:
        """Who calls the roll; empty if none waits."""
        return min(self.waiting, key=lambda node: (self.waiting[node].slow, node), default="")

    @cached_property
    def editors(self) -> list[str]:
        return sorted(self.alive)[:EDITORS]

    def capacities(self, nodes: list[str]) -> dict[str, int]:
        """A record that gives none counts as the mean."""
        given = {n: self.records[n].capacity_bytes for n in nodes if n in self.records}
        known = [capacity for capacity in given.values() if capacity > 0] or [1]
        return {node: max(given.get(node, 0), 0) or sum(known) // len(known) for node in nodes}


@dataclass(frozen=True)
class Change:
    """One transaction."""

    expect: Mapping[str, int] = field(default_factory=dict)  # revisions; 0 for an absent key
    put: Mapping[str, bytes] = field(default_factory=dict)
    delete: tuple[str, ...] = ()
    cause: str = ""  # for the log


def retire(snapshot: Snapshot, generation: bytes, name: bytes) -> Change:
    latest = (generation + snapshot.last_retired)[: MAX_LAST_RETIRED * ID_BYTES]
    put = {RETIRED + generation.hex(): name, LAST_RETIRED: latest}
    return Change(snapshot.unchanged(LAST_RETIRED), put)


def small_keys(node: str | None) -> list[tuple[str, int]]:
    """What to read beside the map and the retired generations, with the most keys under each
    prefix (0 for all). ALIVE comes first, since its count is wanted."""
    shared = OPENED, RESTORED, LAST_RETIRED
    if node is None:
        return [(key, 0) for key in (ALIVE, WAITING, NODES, DRAIN, PROCESSES, ANCHOR, *shared)]
    own = [prefix + node for prefix in (ALIVE, WAITING, NODES, DRAIN)]
    return [(ALIVE, EDITORS), (WAITING, MAX_VOUCHED), *((k, 0) for k in (*own, *shared))]


def read_snapshot(entries: Entries, whole: bool, alive_count: int) -> Snapshot:
    """Raises ValueError if the entries are not a store's."""
    under: dict[str, dict[str, bytes]] = {p: {} for p in (NODES, ALIVE, WAITING, DRAIN)}
    for key, (value, _) in entries.items():
        prefix, slash, name = key.partition("/")
        if slash:
            under.setdefault(prefix + slash, {})[name] = value
    opened, _, protocol = entries.get(OPENED, (b"0", 0))[0].partition(NEEDS)
    try:
        listed_at, *processes = entries.get(PROCESSES, (b"", 0))[0].decode().split(" ")
        return Snapshot(
            whole,
            {key: revision for key, (_, revision) in entries.items()},
            decode_map(entries[MAP][0]) if MAP in entries else None,
            entries[MAP][0] if MAP in entries else b"",
            int(opened),
            int(protocol or 0),
            {node: _record(value) for node, value in sorted(under[NODES].items())},
            frozenset(under[ALIVE]),
            alive_count,
            {n: json.decode(value, type=Waiting) for n, value in sorted(under[WAITING].items())},
            frozenset(under[DRAIN]),
            frozenset(node for node, value in under[DRAIN].items() if value == UNHEARD),
            entries.get(LAST_RETIRED, (b"", 0))[0],
            tuple(processes),
            listed_at,
        )
    except (DecodeError, ValueError) as error:
        raise ValueError(f"its keys in etcd are not a kvpact store's: {error}") from None


@lru_cache(4096)
def _record(value: bytes) -> NodeRecord:
    return json.decode(value, type=NodeRecord)
