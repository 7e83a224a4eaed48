"""Which of a drive's cells may have expired bytes. Pure: no I/O and no clock.

A cell keeps its time when the ring reuses it, since the new blocks may leave old bytes uncovered.
Only a wipe takes it away.
"""

from collections.abc import Container
from math import inf

from kvpact.node.disk.layout import Region


class ExpiredCells:
    """Its calls take turns with the drive's writes. Any thread may read `first_s`."""

    def __init__(self) -> None:
        self.first_s = inf
        self._by_cell: dict[int, float] = {}  # the first expiry of any bytes there

    def note(self, region: Region, expires_s: float) -> None:
        if expires_s < inf:
            self.first_s = min(self.first_s, expires_s)
            for cell in range(region.first, region.stop):
                self._by_cell[cell] = min(self._by_cell.get(cell, inf), expires_s)

    def take(self, by_s: float, but_for: Container[int]) -> set[int]:
        """The cells that have had expired bytes since then, for a wipe. That notes what stays."""
        due = {c for c, at_s in self._by_cell.items() if at_s <= by_s and c not in but_for}
        self._by_cell = {cell: at_s for cell, at_s in self._by_cell.items() if cell not in due}
        self.first_s = min(self._by_cell.values(), default=inf)
        return due
