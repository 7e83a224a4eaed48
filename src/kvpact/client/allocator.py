"""Which of a pool's slots are free, for a scheduler that has no allocator of its own."""

import operator
import threading
from collections.abc import Iterable

from kvpact.client.pool import HostPool


class SlotAllocator:
    """Any thread may call, and no call waits for slots.

    A slot may be given back while an operation still has it. It is lent again only once that
    operation's completion has been taken.
    """

    def __init__(self, pool: HostPool) -> None:
        self.slots = pool.slots
        self._pool = pool
        self._returned = list(reversed(range(pool.slots)))  # the last one is taken first
        self._taken: set[int] = set()
        self._lock = threading.Lock()

    @property
    def free(self) -> int:
        with self._lock:
            return len(self._returned) - len(self._pool.in_use(self._returned))

    def take(self, count: int) -> list[int] | None:
        """That many slots, or None if too few are free now."""
        if not 0 <= operator.index(count) <= self.slots:
            raise ValueError(f"cannot take {count} slots from a pool of {self.slots}")
        with self._lock:
            slots: list[int] = []
            passed_over: set[int] = set()
            end = len(self._returned)
            while missing := count - len(slots):
                if end < missing:
                    return None
                candidates = self._returned[end - missing : end]
                passed_over |= self._pool.in_use(candidates)
                slots += [slot for slot in reversed(candidates) if slot not in passed_over]
                end -= missing
            self._returned[end:] = passed_over
            self._taken.update(slots)
            return slots

    def give(self, slots: Iterable[int]) -> None:
        """Raises ValueError, with nothing freed, unless each slot is taken and is named once."""
        slots = list(map(operator.index, slots))
        with self._lock:
            if len(self._taken.intersection(slots)) < len(slots):
                raise ValueError("a slot is given back that is not taken, or is named twice")
            self._taken.difference_update(slots)
            self._returned += reversed(slots)
