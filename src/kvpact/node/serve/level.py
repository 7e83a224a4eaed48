"""The level that is in force on a node. `protocol/version.py` explains levels."""

from collections.abc import Callable

from kvpact.protocol.version import LEVEL, TERMS_LEVEL


class Level:
    def __init__(self, in_force: int) -> None:
        self.in_force = self.marked = in_force
        self._markers: list[Callable[[int], None]] = []

    def mark_with(self, marker: Callable[[int], None]) -> None:
        """`marker` makes some files say that they are of a level, so that earlier releases refuse
        them. It is called now, and before each rise. It may raise OSError."""
        marker(self.marked)
        self._markers.append(marker)

    def rise(self, level: int) -> None:
        """Raises OSError, and then the earlier level stays in force."""
        if (level := min(level, LEVEL)) > self.marked:
            for marker in self._markers:
                marker(level)
            self.marked, self.in_force = level, max(level, self.in_force)

    def presume(self, level: int) -> None:
        """As `rise`, for a store that seems to have begun at that level. An emptied node cannot
        tell it from one that is being upgraded, so its files stay open to the last release."""
        self.rise(min(level, TERMS_LEVEL))
        self.in_force = max(self.in_force, min(level, LEVEL))
