"""Where the further copies of a viral prefix lie. Pure: no I/O and no clock.

Such a copy is a *spare*. It is cut into equal parts, whatever runs the prefix has. Spare 0 has its
parts on neighbouring nodes, spare 1 on the next ones, and so on round the store. So every node gets
the same share of the reads, and executors that count on different numbers of spares share them.
"""

from collections.abc import Callable, Sequence
from math import ceil, gcd
from zlib import crc32

from kvpact.keys.chains import LANE_BLOCKS, PIECE_BLOCKS, PLACES, candidates

HOMES_RARITY = 4  # the homes are asked this many times more seldom than any one spare
MANY_SPARES = 8  # with so many, the few nodes that are left over need none


def first_entries(owners: Sequence[object]) -> list[int]:
    """One entry of the table for each node."""
    return sorted(dict(zip(reversed(owners), reversed(range(len(owners))), strict=True)).values())


class Spares:
    def __init__(
        self,
        prefix: Sequence[bytes],
        width: int,
        entries: Sequence[int],
        table: int,
        stamps: bytes = b"",
    ) -> None:
        """`prefix` has the blocks' hashes. `entries` are the `first_entries` of a table of owners
        that has the length `table`. Other `stamps` give other places on the same nodes, so the
        spares of a prefix that has been written anew are not in the way of the new ones."""
        self._blocks, self._entries = len(prefix), entries
        self._parts = max(
            min(width, ceil(self._blocks / PIECE_BLOCKS)), ceil(self._blocks / LANE_BLOCKS)
        )
        self._first, salt, *_ = candidates(prefix[0] + prefix[-1])
        self._base = (salt ^ crc32(stamps)) % (PLACES // table) * table

    @property
    def most(self) -> int:
        """So many use the nodes evenly."""
        nodes, parts = len(self._entries), self._parts
        return nodes // (parts if nodes >= MANY_SPARES * parts else gcd(nodes, parts))

    def draw(
        self, chain: bytes, count: int, usable: Callable[[int], bool]
    ) -> list[tuple[int, int, int]]:
        """The place, start and stop of each part that the chain with this hash reads, out of so
        many spares. A few chains get none, which keeps the prefix alive at its homes."""
        lot, *numbers = candidates(chain)
        if lot % (HOMES_RARITY * count) == 0:
            return []
        blocks, parts, drawn = self._blocks, self._parts, []
        for part in range(parts):
            places = (self._place(number % count * parts + part) for number in numbers)
            if (place := next(filter(usable, places), None)) is None:
                return []
            drawn.append((place, blocks * part // parts, blocks * (part + 1) // parts))
        return drawn

    def _place(self, node: int) -> int:
        return self._base + self._entries[(self._first + node) % len(self._entries)]
