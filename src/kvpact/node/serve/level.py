"""The level that is in force on a node. `protocol/version.py` explains levels."""

from collections.abc import Callable

from kvpact.protocol.version import LEVEL


class Level:
    def __init__(self, in_force: int) -> None:
        self.in_force = in_force
        self._markers: list[Callable[[int], None]] = []

    def mark_with(self, marker: Callable[[int], None]) -> None:
        """`marker` makes some files say that they are of a level, so that earlier releases refuse
        them. It is called now, and before each rise. It may raise OSError."""
        marker(self.in_force)
        self._markers.append(marker)

    def rise(self, level: int) -> None:
        """Raises OSError, and then the earlier level stays in force."""
        if (level := min(level, LEVEL)) > self.in_force:
            for marker in self._markers:
                marker(level)
            self.in_force = level
