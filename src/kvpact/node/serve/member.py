"""What a node asks of the map that it is in. A node of a fixed list has none, and owns all."""

from collections.abc import Collection
from typing import Protocol

from msgspec import Struct


class Asker(Protocol):
    """A link to the node."""

    def send(self, message: Struct) -> None: ...


class Member(Protocol):
    """The node calls it on its own loop."""

    @property
    def name(self) -> str: ...

    @property
    def node_id(self) -> bytes:
        """As the map has it. Empty if the map knows the node by its address."""

    @property
    def map_version(self) -> int: ...

    @property
    def obstacle(self) -> str:
        """Why the node may serve no block now, if so. It still answers about its map and log."""

    @property
    def absence(self) -> str:
        """Why ranks cannot count on the node by its map, if so. Another thread may ask."""

    @property
    def trouble(self) -> str:
        """For the operator: the obstacle, or anything lesser."""

    @property
    def is_handing_over(self) -> bool:
        """Whether it may hold blocks that its map gives to others. Another thread may ask."""

    @property
    def is_parting(self) -> bool:
        """Whether it has just been drained, and is about to end."""

    def admits(self, origin: int) -> bool:
        """Whether an executor with a map of that origin is of this store, and not of a namesake."""

    def elsewhere(self, blocks: list[bytes]) -> Collection[bytes]:
        """Those of these blocks that the map gives to other nodes."""

    def has_passed_on(self, tag: bytes) -> bool:
        """Whether it may have given other nodes writes of that offload that were in doubt."""

    def answer(self, asker: Asker, request: Struct) -> None:
        """A request about the map, or of a handover. It may be answered later."""

    def forget(self, asker: Asker) -> None:
        """Its link has closed."""

    def turn(self, now: float) -> float:
        """After every batch of the node's input. Returns how long the node may then sleep."""
