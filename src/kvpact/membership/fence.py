"""What stands between requests and the index of a node in a map. Pure: the clock is given.

A block is served only while the node's lease lasts and its range is open, which is checked for
each block as it is answered. The index knows the block by a name that depends on the era and on
the map version that assigned the range. So a range that is lost and regained starts empty, even on
a node that slept through both or kept its blocks on disk: the old blocks have no name left, and
are evicted.
"""

import struct
from collections.abc import Callable, Sequence
from functools import cache
from math import inf
from typing import NamedTuple

from kvpact.identity import ID_BYTES, digest
from kvpact.membership.storemap import StoreMap
from kvpact.store.index import Index

CLOSED = bytes(ID_BYTES)  # the salt of a range that the node may not serve


class Lease(NamedTuple):
    until_s: float = -inf
    salts: Sequence[bytes] = (CLOSED,)  # one a range, to be mixed into its blocks' ids


def salts_of(
    store_map: StoreMap | None, address: str, contents_id: str, handed_over: bool
) -> Sequence[bytes]:
    if store_map is None or address not in store_map.nodes:
        return Lease().salts
    era = () if store_map.named_before_eras else (store_map.era,)

    @cache
    def salt(since: int) -> bytes:
        """Data directories hold blocks under these, so the recipe must not change."""
        number = int.from_bytes(digest("tenure", contents_id, since, *era)) | 1
        return number.to_bytes(ID_BYTES, "little")

    own = store_map.nodes.index(address)
    open_before = inf if handed_over else store_map.handover
    return [
        salt(since) if owner == own and since < open_before else CLOSED
        for owner, since in zip(store_map.owners, store_map.since, strict=True)
    ]


class Fence:
    def __init__(self, index: Index, clock: Callable[[], float]) -> None:
        """`clock` must go on while the process or its machine is paused."""
        self.lease = Lease()
        self.store_id = b""  # executors that follow another store's maps are turned away
        self._index = index
        self._clock = clock
        self._retired: frozenset[bytes] = frozenset()

    @property
    def leased(self) -> bool:
        return self._clock() < self.lease.until_s

    def apply(self, lease: Lease, retired: frozenset[bytes], store_id: bytes) -> None:
        if retired is not self._retired:
            for generation in sorted(retired - self._retired):
                self._index.retire(generation)
        self.lease, self._retired, self.store_id = lease, retired, store_id

    def names(self, blocks: Sequence[bytes]) -> list[bytes]:
        """What the index calls each block; empty for those that this node may not serve now."""
        until_s, salts = self.lease
        if self._clock() >= until_s:
            return [b""] * len(blocks)
        ids, mask = b"".join(blocks), len(salts) - 1
        chosen = [salts[place & mask] for place in struct.unpack("<" + "I12x" * len(blocks), ids)]
        mixed = (int.from_bytes(ids) ^ int.from_bytes(b"".join(chosen))).to_bytes(len(ids))
        names = struct.unpack(f"{ID_BYTES}s" * len(blocks), mixed)
        if CLOSED not in chosen:
            return list(names)
        return [b"" if salt is CLOSED else name for name, salt in zip(names, chosen, strict=True)]
