"""Which node holds a block. All of a block's slices live on one node."""

from collections.abc import Iterable, Sequence
from typing import Protocol


class Maps(Protocol):
    """Keeps a placed key to the node that owned its place in the map that the key names."""

    @property
    def id(self) -> bytes:
        """Of the map that `owners` comes from."""

    @property
    def version(self) -> int:
        """Of that map."""

    @property
    def since(self) -> Sequence[int]:
        """For each entry of `owners`, the version of the map that assigned it."""

    @property
    def is_behind(self) -> bool:
        """Whether an earlier executor has seen a later map than that."""

    def lacks(self, map_ids: bytes) -> bool:
        """Whether one of them is later than that."""

    def awaits(self, map_ids: bytes) -> bool:
        """Whether it lacks one of them, and may learn it in a moment."""

    def unmoved(self, map_ids: bytes, places: Iterable[int]) -> list[bool]:
        """For each place, whether its owner is the one that it had in all those maps."""

    def tenure(self, node: str) -> int: ...

    def leased(self) -> int:
        """What a request that needs the node's lease names in place of a tenure."""

    def tick(self) -> None: ...


class Placement(Protocol):
    """The members of `Backend` that describe the store, which `Backend` explains."""

    @property
    def nodes(self) -> Sequence[str]: ...

    @property
    def owners(self) -> Sequence[str]: ...

    @property
    def maps(self) -> Maps | None: ...

    @property
    def obstacle(self) -> str: ...

    @property
    def scope(self) -> str: ...

    @property
    def store_id(self) -> bytes:
        """A node of another store refuses a caller that greets it with this."""


class FixedList:
    """The list is part of every block's identity, so no block ever changes owner."""

    obstacle = ""
    maps = None
    store_id = b""

    def __init__(self, nodes: Sequence[str]) -> None:
        self.nodes = self.owners = nodes
        self.scope = ",".join(nodes)
