"""Which of a pool's slots are free, for a scheduler that has no allocator of its own."""

import operator
import threading
from collections.abc import Iterable
from weakref import WeakKeyDictionary

from kvpact.client.pool import HostPool


class _Loans:
    def __init__(self, slots: int) -> None:
        self.returned = list(reversed(range(slots)))  # the last one is taken first
        self.taken: set[int] = set()
        self.lock = threading.Lock()


_LOANS: WeakKeyDictionary[HostPool, _Loans] = WeakKeyDictionary()


class SlotAllocator:
    """Any thread may call, and no call waits for slots. All allocators of a pool act as one.

    A slot may be given back while an operation still has it. It is lent again only once that
    operation's completion has been taken.
    """

    def __init__(self, pool: HostPool) -> None:
        self.slots = pool.slots
        self._pool = pool
        self._loans = _LOANS.setdefault(pool, _Loans(pool.slots))

    @property
    def free(self) -> int:
        with self._loans.lock:
            return len(self._loans.returned) - len(self._pool.in_use(self._loans.returned))

    def take(self, count: int) -> list[int] | None:
        """That many slots, or None if too few are free now."""
        if not 0 <= operator.index(count) <= self.slots:
            raise ValueError(f"cannot take {count} slots from a pool of {self.slots}")
        with self._loans.lock:
            slots: list[int] = []
            passed_over: set[int] = set()
            end = len(self._loans.returned)
            while missing := count - len(slots):
                if end < missing:
                    return None
                candidates = self._loans.returned[end - missing : end]
                passed_over |= self._pool.in_use(candidates)
                slots += [slot for slot in reversed(candidates) if slot not in passed_over]
                end -= missing
            self._loans.returned[end:] = passed_over
            self._loans.taken.update(slots)
            return slots

    def give(self, slots: Iterable[int]) -> None:
        """Raises ValueError, with nothing freed, unless each slot is taken and is named once."""
        slots = list(map(operator.index, slots))
        with self._loans.lock:
            if len(self._loans.taken.intersection(slots)) < len(slots):
                raise ValueError("a slot is given back that is not taken, or is named twice")
            self._loans.taken.difference_update(slots)
            self._loans.returned += reversed(slots)
        self._pool._waiters.wake()
