"""Which copies a node takes and keeps. `wire/stamps.py` has the rules."""

from collections.abc import Iterable

from kvpact.store.index import Index
from kvpact.store.published import PLACE_BYTES
from kvpact.timing import PURGE_S
from kvpact.wire.stamps import EVERY_BLOCK, PASSES, pass_of

MAX_NAMES = 1 << 16  # that it remembers having purged; beyond that it counts as all


class Purges:
    def __init__(self, index: Index, process: bytes, clock_s: float) -> None:
        """The last process may have purged a moment ago. `process` is random."""
        self._index = index
        self._first = int.from_bytes(process)
        self._over_s = clock_s + PURGE_S
        self._names: set[int] | None = set()  # None stands for all

    def purge(self, blocks: list[bytes], salts: Iterable[bytes], clock_s: float) -> None:
        """`salts` has all that the index may have mixed into a placed block's id."""
        self._over_s, names = clock_s + PURGE_S, set(map(_name, blocks))
        salted = {name ^ salt for salt in set(map(_name, salts)) for name in names}
        every = EVERY_BLOCK in blocks
        self._index.purge(lambda block: every or _name(block) in salted)
        if self._names is not None:
            self._names |= names
            if every or len(self._names) > MAX_NAMES:
                self._names = None

    def has_purged(self, block: bytes, salts: Iterable[bytes]) -> bool:
        """Given what the index calls it."""
        names = self._names
        return names is None or any(_name(block) ^ _name(salt) in names for salt in salts)

    def pass_to_give(self, clock_s: float) -> int:
        return self._pass if clock_s >= self._over_s else 0

    def refuses(self, tag: bytes) -> bool:
        return pass_of(tag) not in (0, self._pass)

    @property
    def _pass(self) -> int:
        return (self._first + self._index.purges) % (PASSES - 1) + 1


def _name(block: bytes) -> int:
    """What a block has in common with its copies."""
    return int.from_bytes(block[PLACE_BYTES:])
