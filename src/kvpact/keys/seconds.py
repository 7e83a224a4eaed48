"""Where the other copy of a block with two lies. Pure: no I/O and no clock.

Each place has a *succession*: all of the store's nodes, in an order that does not depend on who
owns the place. Its *second* is the first of them in another rack than the owner's. So whoever the
owner is or was, the second is the first node of the succession, or the first in another rack than
that one. Nodes that die drop out of the succession, and the others keep their order. A reader
therefore finds the second without knowing what the store was like when the block was written.
"""

import struct
from bisect import bisect
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from hashlib import shake_128
from itertools import chain
from math import gcd

# These decide where second copies lie. After a change to one, they would all have to move.
RING_KEYS = 1 << 14  # places that are equal modulo this have one succession
POINTS_A_NODE = 32  # on the ring, for one of the mean capacity
_GOLDEN = 0x9E3779B1

Succession = Callable[[int], Iterable[str]]
"""The addresses for a place. It may repeat some."""


class Ring:
    """The successions of a store in etcd, by consistent hashing."""

    def __init__(self, members: Sequence[tuple[str, str, int]]) -> None:
        """Each has a name, an address and a capacity."""
        self._members = members

    @cached_property
    def _points(self) -> list[tuple[int, str]]:
        mean, points = sum([each[2] for each in self._members]) / len(self._members), []
        for name, address, capacity in self._members:
            count = round(POINTS_A_NODE * min(capacity / mean, 8)) or 1
            hashed = shake_128(name.encode(errors="replace")).digest(4 * count)
            points += [(point, address) for point in struct.unpack(f"<{count}I", hashed)]
        return sorted(points)

    def __call__(self, place: int) -> Iterable[str]:
        points = self._points
        first = bisect(points, (place % RING_KEYS * _GOLDEN % (1 << 32), ""))
        near = (points[at % len(points)][1] for at in range(first, first + 2 * POINTS_A_NODE))
        return chain(near, (address for _, address, _ in self._members))


ring_of = lru_cache(4)(Ring)


def listed(nodes: Sequence[str], place: int) -> Iterator[str]:
    """The succession on a fixed list. It begins with the owner, and strides far, since neighbours
    in a list often share a rack."""
    count, stride = len(nodes), len(nodes) * 3 // 8 + 1
    while gcd(stride, count) > 1:
        stride += 1
    return (nodes[(place + step * stride) % count] for step in range(count))


def rack_of(node: str, racks: Mapping[str, str]) -> object:
    """A node that names no rack is one by itself."""
    return racks.get(node) or (node,)


def one_a_rack(
    nodes: Iterable[str], racks: Mapping[str, str], apart_from: Iterable[str] = ()
) -> Iterator[str]:
    """The first of each rack, but for the racks of the nodes that they are to be `apart_from`."""
    seen = {rack_of(node, racks) for node in apart_from}
    for node in nodes:
        if (rack := rack_of(node, racks)) not in seen:
            seen.add(rack)
            yield node


def pair_of(store_id: bytes, is_placed: bool) -> int:
    """The value of `Terms.pair`. A listed node may serve several lists, and a list deals plain
    blocks by more of their ids than placed ones, so a block must say which it is."""
    return int.from_bytes(store_id[:4], "little") & ~3 | 2 | is_placed


def listed_place(block: bytes, pair: int) -> int:
    return int.from_bytes(block[: 4 if pair & 1 else 8], "little")
