"""Which of a pool's slots are free, for a scheduler that has no allocator of its own."""

import threading
from collections.abc import Iterable

from kvpact.client.pool import HostPool


class SlotAllocator:
    """Any thread may call, and no call waits for slots."""

    def __init__(self, pool: HostPool) -> None:
        self.slots = pool.slots
        self._free = list(reversed(range(pool.slots)))  # the last one is taken first
        self._taken: set[int] = set()
        self._lock = threading.Lock()

    @property
    def free(self) -> int:
        return len(self._free)

    def take(self, count: int) -> list[int] | None:
        """That many slots, or None if too few are free now."""
        if not 0 <= count <= self.slots:
            raise ValueError(f"cannot take {count} slots from a pool of {self.slots}")
        with self._lock:
            left = len(self._free) - count
            if left < 0:
                return None
            slots = self._free[left:][::-1]
            del self._free[left:]
            self._taken.update(slots)
            return slots

    def give(self, slots: Iterable[int]) -> None:
        """Raises ValueError, with nothing freed, unless each slot is taken and is named once."""
        slots = list(slots)
        with self._lock:
            if len(self._taken.intersection(slots)) < len(slots):
                raise ValueError("a slot is given back that is not taken, or is named twice")
            self._taken.difference_update(slots)
            self._free += reversed(slots)
