"""Where the blocks of a chain live, and the keys that say so. Pure: no I/O and no clock.

A *run* is a stretch of one chain that lives on one node. A *place* is a 32-bit number that chooses
a node: the entry `place % len(owners)` of the store's table of owners. A *placed key* is a block's
hash with its run's place and its generation, so a key has exactly one home.

Every writer starts a run at each multiple of the run length, counted from the chain's first block.
Such a position is a *boundary*. A walk can begin at one, and needs nothing that comes before it.
"""

import struct
from collections.abc import Callable, Iterator, Sequence
from hashlib import blake2b
from typing import TypeVar

from msgspec import Struct, structs

from kvpact.identity import ID_BYTES
from kvpact.sizes import MAX_KEY_BYTES

MAX_RUN_BLOCKS = 256
PLACES = 1 << 32

# A placed key is this mark, an origin, the place and the hash. The first three fill as many bytes
# as the longest plain key has, so no plain key can equal it. The origin is the number of the visit
# in which it was matched (see `client/generations.py`), and the generation's id.
VISIT_BYTES = 4
ORIGIN_BYTES = VISIT_BYTES + ID_BYTES
MARK = b"kvpact placed key 1".ljust(MAX_KEY_BYTES - ORIGIN_BYTES - 4, b"\0")
NO_ORIGIN = bytes(ORIGIN_BYTES)
"""Stands in the keys of a match that placed nothing."""

Run = tuple[int, int]
"""A place and a count of blocks."""
RUN = struct.Struct("<II")

_Node = TypeVar("_Node")


class Tail(Struct, array_like=True, gc=False):
    """Where the blocks that follow a chain go."""

    place: int | None  # of the run that they join; None if they start one
    offset: int  # blocks since the last boundary
    run_blocks: int  # from one boundary to the next
    # Later runs avoid places whose remainder by `modulus` is listed: those nodes are sick.
    modulus: int = 1
    avoid: tuple[int, ...] = ()

    def runs(self, hashes: Sequence[bytes]) -> list[Run]:
        return lay_out(
            hashes, self, range(self.modulus), lambda place: place % self.modulus not in self.avoid
        )

    def after(self, runs: Sequence[Run]) -> "Tail":
        """The tail once these runs, which were laid out from this one, have joined the chain."""
        offset = (self.offset + sum(count for _, count in runs)) % self.run_blocks
        return structs.replace(self, place=runs[-1][0] if offset else None, offset=offset)


class Cursor(Struct, array_like=True, gc=False):
    """Where a chain ends, for a match that goes on from there. That match walks the blocks since
    the last boundary again, because other writers may have put them into other runs by then."""

    hashes: tuple[bytes, ...]  # since the last boundary
    tail: Tail

    @classmethod
    def at_end(cls, earlier: "Cursor | None", hashes: tuple[bytes, ...], tail: Tail) -> "Cursor":
        """For a chain that `hashes` have continued, and that now has this tail."""
        if earlier and len(hashes) < tail.offset:
            hashes = earlier.hashes + hashes
        return cls(hashes[len(hashes) - tail.offset :], tail)


class Plan(Struct, array_like=True, gc=False):
    """What a match found and chose."""

    hits: int
    runs: list[Run]  # they cover every block of the chain, in order
    tail: Tail
    miss: int  # the code that says why the first block that missed did so, such as ABSENT


def owner(owners: Sequence[_Node], place: int) -> _Node:
    return owners[place % len(owners)]


def candidates(head: bytes) -> Iterator[int]:
    """The places that a run may have, in order of preference, given its first block's hash."""
    return iter(struct.unpack("<16I", blake2b(head, person=b"kvpact places").digest()))


def homes(head: bytes, owners: Sequence[object]) -> list[int]:
    """A run's two possible places, on different nodes. One, if the store has a single node."""
    places = candidates(head)
    first = next(places)
    for place in places:
        if owner(owners, place) != owner(owners, first):
            return [first, place]
    return [first]


def lay_out(
    hashes: Sequence[bytes], tail: Tail, owners: Sequence[object], usable: Callable[[int], bool]
) -> list[Run]:
    """Runs for new blocks: the tail's up to the next boundary, then others at a usable home. If
    neither is, the blocks will fail, since no walk would find them elsewhere."""
    runs: list[Run] = []
    head, place = 0, tail.place
    while head < len(hashes):
        if place is None:
            places = homes(hashes[head], owners)
            place = next(filter(usable, places), places[0])
        count = min(tail.run_blocks - (tail.offset + head) % tail.run_blocks, len(hashes) - head)
        runs.append((place, count))
        head, place = head + count, None
    return runs


def is_placed(key: bytes) -> bool:
    return MAX_KEY_BYTES < len(key) <= 2 * MAX_KEY_BYTES and key.startswith(MARK)


def hash_of(key: bytes) -> bytes:
    """The block hash in a placed key. A plain key is its own."""
    return key[MAX_KEY_BYTES:] if is_placed(key) else key
