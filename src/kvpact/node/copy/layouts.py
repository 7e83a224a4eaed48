"""Which two nodes are to keep a block with two copies, as a node sees it. Pure."""

from collections.abc import Collection, Container, Iterable, Sequence
from itertools import islice
from typing import Protocol

from kvpact.keys.seconds import listed, listed_place, one_a_rack


class Layout(Protocol):
    """A *key* stands for the blocks that have the same keepers. Nodes go by their addresses."""

    @property
    def own(self) -> str: ...

    @property
    def nodes(self) -> Collection[str]: ...

    @property
    def absent(self) -> Collection[str]:
        """The last addresses of those that are not among the nodes, but may return with blocks."""

    @property
    def version(self) -> int:
        """Of the map, or 0."""

    @property
    def key_count(self) -> int:
        """Keys count from 0, and each stands for as many blocks."""

    @property
    def share(self) -> float:
        """Of the keys, that this node owns."""

    @property
    def quota_parts(self) -> int:
        """A quota in the log is one of so many parts of the tenant's."""

    @property
    def is_leaving(self) -> bool:
        """Whether the node is to end once it has nothing left."""

    def shape(self, gone: frozenset[str]) -> object:
        """It stays equal for as long as all keepers do. `gone` are those that are long silent."""

    def key(self, block: bytes, pair: int) -> int: ...

    def keepers(self, key: int, gone: Container[str]) -> tuple[str, ...]:
        """Two, or one if there is no other rack."""

    def sources(self, silent: Container[str]) -> Collection[str]:
        """The nodes at which readers look for the blocks that this one owns and lacks."""

    def sources_of(self, key: int) -> Iterable[str]:
        """Those that can be a source for this key."""

    def tenure(self, key: int) -> object:
        """It stays equal for as long as the key is sure to have had one owner."""

    def view(self, address: str) -> bytes:
        """As in `Check`."""

    def is_asked_first(self, key: int) -> bool:
        """Whether a block can go from here to its keepers without slipping past a reader."""

    def note_rack(self, address: str, rack: str) -> None:
        """From that node's greeting."""


class Listed:
    """A fixed list has no eviction. So a node stands in for one that it finds long silent."""

    version, is_leaving, absent = 0, False, ()

    def __init__(self, store_id: bytes, nodes: Sequence[str], own: int, rack: str) -> None:
        self.nodes, self.own = nodes, nodes[own]
        self.key_count, self.quota_parts, self.share = len(nodes), len(nodes), 1 / len(nodes)
        self._store_id, self._entry, self._racks = store_id, own, {self.own: rack}

    def shape(self, gone: frozenset[str]) -> object:
        return gone, self._racks

    def key(self, block: bytes, pair: int) -> int:
        return listed_place(block, pair) % len(self.nodes)

    def keepers(self, key: int, gone: Container[str]) -> tuple[str, ...]:
        living = (node for node in listed(self.nodes, key) if node not in gone)
        return tuple(islice(one_a_rack(living, self._racks), 2))

    def sources(self, silent: Container[str]) -> Collection[str]:
        others = (n for n in listed(self.nodes, self._entry) if n != self.own and n not in silent)
        return tuple(islice(one_a_rack(others, self._racks), 2))

    def sources_of(self, key: int) -> Iterable[str]:
        return self.nodes

    def tenure(self, key: int) -> object:
        """Nothing tells a listed node that another has stood in for it."""
        return object()

    def view(self, address: str) -> bytes:
        """The keepers need not agree. One of them is before the giver in the succession, so the
        first node that has a block never deletes it."""
        return self._store_id

    def is_asked_first(self, key: int) -> bool:
        return True

    def note_rack(self, address: str, rack: str) -> None:
        if self._racks.get(address, "") != rack:
            self._racks = self._racks | {address: rack}
