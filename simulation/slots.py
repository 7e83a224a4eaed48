"""A rank's pool, as its scheduler uses it."""

import os
from functools import cache

from kvpact import HostPool, Span
from kvpact.linux import memfd_create

POISON = b"\xee"


class Slots:
    """Hands slots out, and poisons each that comes back. So an executor that still reads it sends
    bytes of no write, and one that still writes it is found out at the slot's next use."""

    def __init__(self, checks, count, slice_bytes, split=False):
        """With `split` a slice is two spans, as in an engine that keeps K and V apart."""
        first = slice_bytes // 3 if split else 0
        spans = [Span(count * first, slice_bytes - first, slice_bytes - first)]
        spans += [Span(0, first, first)] if split else []
        with os.fdopen(memfd_create("simulated-pool")) as file:
            os.ftruncate(file.fileno(), count * slice_bytes)
            self.pool = HostPool.wrap(file, count, spans)
        self._views = cache(self.pool.views)
        self._checks = checks
        self._poison = POISON * slice_bytes
        self._free = list(reversed(range(count)))
        self._poisoned = set()

    def take(self, count):
        """The slots last given back, or None if too few are free."""
        if count > len(self._free):
            return None
        slots = [self._free.pop() for _ in range(count)]
        self._check(self._poisoned.intersection(slots))
        self._poisoned.difference_update(slots)
        return slots

    def give(self, slots):
        for slot in slots:
            self.write(slot, self._poison)
        self._poisoned.update(slots)
        self._free += slots

    def read(self, slot):
        return b"".join(self._views(slot))

    def write(self, slot, data):
        start = 0
        for view in self._views(slot):
            view[:] = data[start : start + len(view)]
            start += len(view)

    def check_untouched(self):
        self._check(self._poisoned)

    def close(self):
        self._views.cache_clear()
        self.pool.close()

    def _check(self, slots):
        for slot in slots:
            if self.read(slot) != self._poison:
                self._checks.fail("slots", f"slot {slot} was written after its completion")
