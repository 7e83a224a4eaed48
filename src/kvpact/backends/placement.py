"""Which node holds a block. All of a block's slices live on one node."""

from collections.abc import Iterable, Sequence
from typing import Protocol


class Maps(Protocol):
    """The latest map that a rank has heard of, in a store whose nodes come and go."""

    @property
    def version(self) -> int:
        """Of the map that `owners` comes from. Nodes name theirs in their answers."""

    @property
    def origin(self) -> int:
        """Tells the store from one of the same name in another etcd. 0 before the first map."""

    @property
    def since(self) -> Sequence[int]:
        """For each entry of `owners`, the version of the map that assigned it."""

    @property
    def racks_since(self) -> int:
        """No node has changed its rack after the map of this version. 0 if none ever had one."""

    @property
    def is_moving(self) -> bool:
        """Whether any place has `holders`. Usually none has."""

    @property
    def has_absent(self) -> bool:
        """Whether some node has been evicted, and may return with its blocks."""

    def name_at(self, address: str) -> str:
        """Empty unless a member is there."""

    def holders(self, place: int) -> Sequence[str]:
        """The earlier owners that may still have blocks of this place, oldest first. All are among
        `nodes`. Blocks move only from them to the owner, so ask them first and the owner last."""

    def succession(self, place: int, with_draining: bool) -> Iterable[str]:
        """As in `keys/seconds.py`. Nodes that are being drained take no new copies."""

    def awaits(self, version: int, node: str = "") -> bool:
        """Whether that map is later than this one, and may be known in a moment. It is fetched,
        first from the `node` that named it."""

    def tick(self) -> None: ...

    def close(self) -> None: ...


class Placement(Protocol):
    """The members of `Backend` that describe the store, which `Backend` explains."""

    @property
    def nodes(self) -> Sequence[str]: ...

    @property
    def owners(self) -> Sequence[str]: ...

    @property
    def racks(self) -> dict[str, str]: ...

    @property
    def maps(self) -> Maps | None: ...

    @property
    def obstacle(self) -> str: ...

    @property
    def scope(self) -> str: ...


class FixedList:
    """The list is part of every block's identity, so no block ever changes owner."""

    obstacle = ""
    maps = None

    def __init__(self, nodes: Sequence[str]) -> None:
        self.nodes = self.owners = nodes
        self.scope = ",".join(nodes)
        self.racks: dict[str, str] = {}  # filled from the nodes' greetings
