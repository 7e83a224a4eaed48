"""Which node holds a block. All of a block's slices live on one node."""

from collections.abc import Sequence
from typing import Protocol


class Placement(Protocol):
    """The members of `Backend` that describe the store, which `Backend` explains."""

    @property
    def nodes(self) -> Sequence[str]: ...

    @property
    def owners(self) -> Sequence[str]: ...

    @property
    def version(self) -> int: ...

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
    version = 0
    store_id = b""

    def __init__(self, nodes: Sequence[str]) -> None:
        self.nodes = self.owners = nodes
        self.scope = ",".join(nodes)
