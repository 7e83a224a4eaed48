"""What stands between requests and the index of a node in a map. Pure: the clock is given.

A block is served only while the node's lease lasts and its range is open, which is checked for
each block as it is answered. The index knows the block by a name that depends on the map version
that assigned the range. So a range that is lost and regained starts empty, even on a node that
slept through both or kept its blocks on disk; the old blocks have no name left, and are evicted.
"""

from collections.abc import Callable, Sequence
from functools import lru_cache
from math import inf
from typing import NamedTuple

from kvpact.identity import ID_BYTES, digest
from kvpact.membership.storemap import RANGES, StoreMap
from kvpact.store.index import Index

_CLOSED = (0,) * RANGES


class Tenure(NamedTuple):
    until_s: float = -inf
    salts: Sequence[int] = _CLOSED  # one a range; 0 for those that the node may not serve


@lru_cache(16)
def salts_of(
    store_map: StoreMap | None, address: str, lineage: str, handed_over: bool
) -> Sequence[int]:
    if store_map is None or address not in store_map.nodes:
        return _CLOSED
    place = store_map.nodes.index(address)
    open_before = inf if handed_over else store_map.handover
    return [
        _salt(lineage, since) if owner == place and since < open_before else 0
        for owner, since in zip(store_map.owners, store_map.since, strict=True)
    ]


@lru_cache(RANGES)
def _salt(lineage: str, since: int) -> int:
    return int.from_bytes(digest("tenure", lineage, since)) | 1


class Fence:
    def __init__(self, index: Index, clock: Callable[[], float]) -> None:
        """`clock` must go on while the process or its machine is paused."""
        self.tenure = Tenure()
        self.store_id = b""
        self._index = index
        self._clock = clock
        self._retired: frozenset[bytes] = frozenset()

    @property
    def leased(self) -> bool:
        return self._clock() < self.tenure.until_s

    def apply(self, tenure: Tenure, retired: frozenset[bytes]) -> None:
        for generation in retired - self._retired:
            self._index.retire(generation)
        self.tenure, self._retired = tenure, retired

    def names(self, blocks: Sequence[bytes]) -> list[bytes]:
        return [self.name(block) or b"" for block in blocks]

    def name(self, block: bytes) -> bytes | None:
        """What the index calls the block, or None if this node may not serve it now."""
        until_s, salts = self.tenure
        number = int.from_bytes(block, "little")
        salt = salts[number & RANGES - 1]
        if not salt or self._clock() >= until_s:
            return None
        return (number ^ salt).to_bytes(ID_BYTES, "little")
