"""Where the blocks of a chain live, and the keys that say so. Pure: no I/O and no clock.

A *run* is a stretch of one chain that lives on one node. A *place* is a 32-bit number that chooses
a node: the entry `place % len(owners)` of the store's table of owners. A *placed key* is a block's
hash with its run's place and its generation, so a key has exactly one home.
"""

import struct
from collections.abc import Callable, Iterator, Sequence
from hashlib import blake2b

from msgspec import Struct

from kvpact.identity import ID_BYTES
from kvpact.sizes import MAX_KEY_BYTES

MAX_RUN_BLOCKS = 256
PLACES = 1 << 32

# A placed key is this mark, the generation's id, the place and the hash. The first three fill as
# many bytes as the longest plain key has, so no plain key can equal it.
MARK = b"kvpact placed key 1".ljust(MAX_KEY_BYTES - ID_BYTES - 4, b"\0")
NO_GENERATION = bytes(ID_BYTES)
"""Stands in the keys of a match that placed nothing."""

Run = tuple[int, int]
"""A place and a count of blocks."""
RUN = struct.Struct("<II")


class Tail(Struct, array_like=True, gc=False):
    """Where the blocks that follow a chain go."""

    place: int  # of the chain's last run
    room: int  # blocks that may still join that run
    run_blocks: int  # the length of each later run
    # Later runs avoid places whose remainder by `modulus` is listed: those nodes are sick.
    modulus: int = 1
    avoid: tuple[int, ...] = ()

    def runs(self, hashes: Sequence[bytes]) -> list[Run]:
        return lay_out(
            hashes, self, range(self.modulus), lambda place: place % self.modulus not in self.avoid
        )

    def after(self, runs: Sequence[Run]) -> "Tail":
        """The tail once these runs, which were laid out from this one, have joined the chain."""
        place, count = runs[-1]
        room = self.room if self.room and len(runs) == 1 else self.run_blocks
        return Tail(place, room - count, self.run_blocks, self.modulus, self.avoid)


class Cursor(Struct, array_like=True, gc=False):
    """Where a chain ends, for a match that goes on from there."""

    last_hash: bytes
    ends: list[Run]  # each run that may hold the last block, and its length up to there
    tail: Tail

    @classmethod
    def at(cls, last_hash: bytes, tail: Tail) -> "Cursor":
        """For a chain whose last block has just been given its place."""
        return cls(last_hash, [(tail.place, tail.run_blocks - tail.room)], tail)


class Plan(Struct, array_like=True, gc=False):
    """What a match found and chose."""

    hits: int
    runs: list[Run]  # they cover every block of the chain, in order
    cursor: Cursor
    all_answered: bool  # so the first block that missed is absent, and not just out of reach


def candidates(head: bytes) -> Iterator[int]:
    """The places that a run may have, in order of preference, given its first block's hash."""
    return iter(struct.unpack("<16I", blake2b(head, person=b"kvpact places").digest()))


def homes(head: bytes, owners: Sequence[object]) -> list[int]:
    """A run's two possible places, on different nodes. One, if the store has a single node."""
    places = candidates(head)
    first = next(places)
    node = owners[first % len(owners)]
    for place in places:
        if owners[place % len(owners)] != node:
            return [first, place]
    return [first]


def lay_out(
    hashes: Sequence[bytes], tail: Tail, owners: Sequence[object], usable: Callable[[int], bool]
) -> list[Run]:
    """Runs for new blocks: first the tail's room, then full runs at a usable home. If neither
    is, the blocks will fail, since no walk would find them elsewhere."""
    start = min(tail.room, len(hashes))
    runs = [(tail.place, start)] if start else []
    for head in range(start, len(hashes), tail.run_blocks):
        places = homes(hashes[head], owners)
        place = next(filter(usable, places), places[0])
        runs.append((place, min(tail.run_blocks, len(hashes) - head)))
    return runs


def placed_keys(generation: bytes, runs: Sequence[Run], hashes: Sequence[bytes]) -> list[bytes]:
    keys: list[bytes] = []
    for place, count in runs:
        prefix = MARK + generation + place.to_bytes(4, "little")
        keys += [prefix + block for block in hashes[len(keys) : len(keys) + count]]
    return keys


def is_placed(key: bytes) -> bool:
    return MAX_KEY_BYTES < len(key) <= 2 * MAX_KEY_BYTES and key.startswith(MARK)


def hash_of(key: bytes) -> bytes:
    """The block hash in a placed key. A plain key is its own."""
    return key[MAX_KEY_BYTES:] if is_placed(key) else key
