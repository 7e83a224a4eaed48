"""Which copies a node takes. `wire/stamps.py` has the rules."""

from kvpact.store.index import Index
from kvpact.timing import PURGE_S
from kvpact.wire.stamps import PASSES, pass_of


class Purges:
    def __init__(self, index: Index, process: bytes, clock_s: float) -> None:
        """The last process may have purged a moment ago. `process` is random."""
        self._index = index
        self._first = int.from_bytes(process)
        self._over_s = clock_s + PURGE_S

    def purge(self, clock_s: float) -> None:
        self._over_s = clock_s + PURGE_S
        self._index.purge()

    def pass_to_give(self, clock_s: float) -> int:
        return self._pass if clock_s >= self._over_s else 0

    def refuses(self, tag: bytes) -> bool:
        return pass_of(tag) not in (0, self._pass)

    @property
    def _pass(self) -> int:
        return (self._first + self._index.purges) % (PASSES - 1) + 1
