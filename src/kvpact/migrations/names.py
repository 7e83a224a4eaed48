"""Gives the blocks of an old ledger their ids back.

A slice's checksum has the first half of its block's id mixed into it. So hashing the first slice
shows that half. That gives the block's range, and the salt of its name if that one still counts.
"""

from collections import Counter
from collections.abc import Iterator
from mmap import mmap

from xxhash import xxh3_64, xxh3_64_intdigest

from kvpact.keys.identity import ID_BYTES
from kvpact.migrations.ledgers import Block
from kvpact.migrations.salts import NO_SALT, ListSalts, Salt, Salts
from kvpact.sizes import MAX_SLICE_BYTES

HALF_BYTES, PLACE_BYTES = 8, 4
# The ledger does not say where a block's first slice ends if its slices differ in size. A search
# costs a hash for each length that it tries, so it tries round ones first, and on few blocks.
SEARCH_STEPS, MOST_SEARCHES = (512, 1), 3


def named(blocks: list[Block], arena: mmap, salts: Salts, displaced_s: float) -> list[Block]:
    """Those that the old release would serve, each under its id, and in the same order.
    It served no plain key from before `displaced_s`, nor a block with a later write in doubt."""
    namer = _Namer(arena, salts)
    found = [
        (block._replace(name=_xor(block.name, salt.value)), salt)
        for block in reversed(blocks)  # the newest are the likeliest to have a salt that counts
        if (salt := namer.salt_of(block))
    ]
    # Nothing says which keys are plain. But a run's blocks share a place, and plain ones do not.
    places = Counter((block.source.identity, block.name[:PLACE_BYTES]) for block, _ in found)
    # Where a list's plain keys began to have a salt, that hid the earlier ones.
    salted_s = {b.source.identity: b.source.written_s for b, salt in found if salt.value != NO_SALT}
    doubted = {block.name for block, _ in found if block.in_doubt}
    kept: dict[bytes, Block] = {}
    for block, salt in found:
        identity, written_s = block.source.identity, block.source.written_s
        hid_plain = salt.only_placed or written_s < max(displaced_s, salted_s.get(identity, 0))
        is_placed = places[identity, block.name[:PLACE_BYTES]] > 1
        if block.name not in doubted and (is_placed or not hid_plain):
            kept.setdefault(block.name, block)
    return list(reversed(kept.values()))


class _Namer:
    def __init__(self, arena: mmap, salts: Salts) -> None:
        self._arena, self._salts = arena, salts
        # Any name can be taken for an id then: one with a salt is an id that nobody asks for.
        self._has_no_choice = isinstance(salts, ListSalts) and len(salts.at(0)) == 1
        self._lengths: dict[tuple[bytes, int, int], set[int]] = {}  # of first slices, by layout
        self._searches = Counter[tuple[bytes, int, int]]()

    def salt_of(self, block: Block) -> Salt | None:
        if self._has_no_choice:
            return Salt(NO_SALT)
        _, identity, size, ranks, _ = block.source
        lengths = self._lengths.setdefault(layout := (identity, size, ranks), set())
        for length in lengths or [size // ranks]:
            if salt := self._fitting(block, xxh3_64_intdigest(self._first(block, length))):
                lengths.add(length)
                return salt
        if ranks > 1 and not lengths and self._searches[layout] < MOST_SEARCHES:
            self._searches[layout] += 1
            for length, checksum in _prefixes(self._first(block, min(size, MAX_SLICE_BYTES))):
                if salt := self._fitting(block, checksum):
                    lengths.add(length)
                    return salt
        return None

    def _fitting(self, block: Block, checksum: int) -> Salt | None:
        half = (block.sums[0] ^ block.stamp ^ checksum).to_bytes(HALF_BYTES, "little")
        wanted = _xor(block.name[:HALF_BYTES], half)
        salts = self._salts.at(int.from_bytes(half[:PLACE_BYTES], "little"))
        return next((salt for salt in salts if salt.value.startswith(wanted)), None)

    def _first(self, block: Block, length: int) -> bytes:
        parts = []
        for start, extent_bytes in block.extents:
            parts.append(self._arena[start : start + min(extent_bytes, length)])
            length -= len(parts[-1])
        return b"".join(parts)


def _prefixes(data: bytes) -> Iterator[tuple[int, int]]:
    for step in SEARCH_STEPS:
        state = xxh3_64()
        for at in range(0, len(data), step):
            state.update(data[at : at + step])
            yield at + step, state.intdigest()


def _xor(one: bytes, other: bytes) -> bytes:
    assert len(one) == len(other) <= ID_BYTES
    return (int.from_bytes(one) ^ int.from_bytes(other)).to_bytes(len(one))
