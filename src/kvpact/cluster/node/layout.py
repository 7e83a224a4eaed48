"""The keepers of blocks with two copies, by one map. See `node/copy/layouts.py`. Pure."""

from collections.abc import Collection, Container, Iterable
from functools import cached_property
from itertools import islice

from kvpact.cluster.map.storemap import StoreMap, names
from kvpact.cluster.map.succession import succession_of
from kvpact.cluster.node.handover import view_of
from kvpact.keys.seconds import RING_KEYS, Succession, one_a_rack, rack_of

MOST_WORKED_OUT_KEYS = 1024  # a node that owns more has nearly every other as a second


class Mapped:
    """A silent node keeps its part until it is evicted."""

    quota_parts = 1

    def __init__(self, current: StoreMap, name: str, address: str, owned: frozenset[int]) -> None:
        self.own = next((m.address for m in current.members if m.name == name), address)
        self.nodes, self.version = frozenset(current.nodes), current.version
        self.absent = frozenset(each.address for each in current.absent if each.has_directory)
        self._map, self._name, self._owned = current, name, owned
        self.key_count = max(len(current.owners), RING_KEYS)
        self.share, self.is_leaving = (
            len(owned) / len(current.owners),
            name in names(current.drained),
        )

    def shape(self, gone: frozenset[str]) -> object:
        return self._shape

    def key(self, block: bytes, pair: int) -> int:
        return int.from_bytes(block[:4], "little") % self.key_count

    def keepers(self, key: int, gone: Container[str]) -> tuple[str, ...]:
        owner = self._owner(key)
        if self._has_one_rack:
            return (owner,)
        return owner, *islice(one_a_rack(self._succession(key), self._racks, [owner]), 1)

    def sources(self, silent: Container[str]) -> Collection[str]:
        return [node for node in self._sources if node != self.own and node not in silent]

    def sources_of(self, key: int) -> Iterable[str]:
        return islice(one_a_rack(self._succession(key), self._racks), 2)

    def tenure(self, key: int) -> object:
        since = self._map.since
        return self._map.id.origin, self._owner(key), since[key % len(since)]

    def view(self, address: str) -> bytes:
        return view_of(self._map, address)

    def is_asked_first(self, key: int) -> bool:
        return key % len(self._map.owners) in self._held

    def note_rack(self, address: str, rack: str) -> None:
        """The map has the racks."""

    def _owner(self, key: int) -> str:
        current = self._map
        return current.members[current.owners[key % len(current.owners)]].address

    @cached_property
    def _shape(self) -> int:
        current = self._map
        return hash((current.members, current.drained, current.owners, *self._racks.items()))

    @cached_property
    def _succession(self) -> Succession:
        return succession_of(self._map)

    @cached_property
    def _racks(self) -> dict[str, str]:
        return self._map.racks_by_address()

    @cached_property
    def _has_one_rack(self) -> bool:
        return len({rack_of(node, self._racks) for node in self.nodes}) == 1

    @cached_property
    def _held(self) -> set[int]:
        return self._map.held_by(self._name)

    @cached_property
    def _sources(self) -> Collection[str]:
        ranges = len(self._map.owners)
        if len(self._owned) * self.key_count // ranges > MOST_WORKED_OUT_KEYS:
            return self.nodes
        keys = [key for index in self._owned for key in range(index, self.key_count, ranges)]
        return {node for key in keys for node in self.sources_of(key)}
