"""Where the other copy of a block with two lies. Pure: no I/O and no clock.

Each place has a *succession*: all of the store's nodes, in an order that does not depend on who
owns the place. Its *second* is the first of them in another rack than the owner's. So whoever the
owner is or was, the second is the first node of the succession, or the first in another rack than
that one. Nodes that die drop out of the succession, and the others keep their order. A reader
therefore finds the second without knowing what the store was like when the block was written.
"""

import struct
from bisect import bisect
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from hashlib import shake_128
from heapq import merge
from itertools import chain
from math import gcd

# These decide where second copies lie. After a change to one, they would all have to move.
RING_KEYS = 1 << 14  # places that are equal modulo this have one succession
POINTS_A_NODE = 32  # on the ring
WEIGHT_BITS = 3
_GOLDEN, _LAP = 0x9E3779B1, 1 << 32

Succession = Callable[[int], Iterable[str]]
"""The addresses for a place."""


class Ring:
    """The successions of a store in etcd, by consistent hashing. Nodes are in the order of their
    distance along the ring, divided by their capacity. So no node's rank depends on the others."""

    def __init__(self, members: Sequence[tuple[str, str, int]]) -> None:
        """Each has a name, an address and a capacity."""
        self._members = members

    @cached_property
    def _points(self) -> dict[float, list[tuple[int, str]]]:
        """By weight, which is a capacity that is rounded so that there are few."""
        points = defaultdict[float, list[tuple[int, str]]](list)
        for name, address, capacity in self._members:
            spare_bits = max(capacity.bit_length() - WEIGHT_BITS, 0)
            hashed = shake_128(name.encode(errors="replace")).digest(4 * POINTS_A_NODE)
            own = [(point, address) for point in struct.unpack(f"<{POINTS_A_NODE}I", hashed)]
            points[max(capacity >> spare_bits << spare_bits, 1)] += own
        return {weight: sorted(alike) for weight, alike in points.items()}

    def __call__(self, place: int) -> Iterator[str]:
        start, seen = place % RING_KEYS * _GOLDEN % _LAP, set[str]()
        laps = [_lap(points, start, weight) for weight, points in self._points.items()]
        for _, address in laps[0] if len(laps) == 1 else merge(*laps):
            if address not in seen:
                seen.add(address)
                yield address
                if len(seen) == len(self._members):
                    return


def _lap(points: list[tuple[int, str]], start: int, weight: float) -> Iterator[tuple[float, str]]:
    first = bisect(points, (start, ""))
    for at in range(first - len(points), first):
        yield (points[at][0] - start) % _LAP / weight, points[at][1]


ring_of = lru_cache(4)(Ring)


def listed(nodes: Sequence[str], place: int) -> Iterator[str]:
    """The succession on a fixed list. It begins with the owner and the node opposite, and strides
    far, since neighbours often share a rack. So each node is usually the second of one other."""
    count, stride = len(nodes), len(nodes) * 3 // 8 + 1
    while gcd(stride, count) > 1:
        stride += 1
    strides = (step * stride % count for step in range(1, count))
    offsets = chain(dict.fromkeys((0, count // 2)), (at for at in strides if at != count // 2))
    return (nodes[(place + offset) % count] for offset in offsets)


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
