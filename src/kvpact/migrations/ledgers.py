"""Reads the ledger of a data directory of formats 1 to 5.

It is laid out as today's is, with these differences. The number of cells depends
on the format, and is known from the file's size. The ledger digest lay in a *witness* outside the
directory, and also covers the retired generations and the time of a displacement. And a record with
mark 1 has one block: id and generation (16 bytes each); stamp, block bytes and order (u64);
position, blocks in its offload and ranks (u16); extents (u32); a checksum a rank (u64); and each
extent's offset and length (u64).
"""

import re
import struct
from collections.abc import Collection, Iterator
from mmap import mmap
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.sizes import Extent

_CELL_BYTES, _LAST = 128, 0xFFFF_FFFF
_LONE, _IN_DOUBT, _DRAFT = 1, (4, 5), 6  # marks
_BODY = struct.Struct("<16s16sQHdI")
_LONE_HEAD = struct.Struct("<16s16sQQQHHHI")


class Source(NamedTuple):
    """What the blocks of one offload have in common."""

    generation: bytes
    identity: bytes  # zeros in format 1
    size: int
    ranks: int
    written_s: float  # since the machine booted


class Block(NamedTuple):
    source: Source
    name: bytes  # its id, with a salt mixed in
    stamp: int
    sums: tuple[int, ...]
    extents: list[Extent]
    is_fork: bool = False
    in_doubt: bool = False


def read_blocks(ledger: mmap, digests: Collection[int]) -> list[Block]:
    """The oldest first. `digests` are what the records may add up to, if that is known.
    Raises ValueError if the ledger is damaged."""
    count = len(ledger) // (1 + _CELL_BYTES)
    blocks: list[Block] = []
    drafted: list[Block] = []
    total = drafts = 0
    for found in re.finditer(b"[^\0]", ledger[:count]):
        cell, mark = found.start(), ord(found.group())
        try:
            data = b"".join(_pieces(ledger, count, cell))
            digest, some = _read_lone(cell, data) if mark == _LONE else _read(cell, mark, data)
        except (struct.error, IndexError):
            raise ValueError("a record is damaged") from None
        if not all(block.sums and block.extents and block.source.size for block in some):
            raise ValueError("a record is damaged")
        if mark == _DRAFT:
            drafts, drafted = drafts ^ digest, drafted + some
        else:
            total ^= digest
            blocks += some
    if total not in digests:
        if digests and total ^ drafts not in digests:
            raise ValueError("it was damaged, or restored from an earlier copy")
        blocks += drafted  # a draft repeats the blocks of the record that it was to replace
    return sorted(blocks, key=lambda block: (block.source.written_s, block.stamp))


def _pieces(ledger: mmap, count: int, cell: int) -> Iterator[bytes]:
    seen = set()
    while cell != _LAST:
        if cell >= count or cell in seen:
            raise IndexError
        seen.add(cell)
        at = count + cell * _CELL_BYTES
        yield ledger[at + 4 : at + _CELL_BYTES]
        cell = int.from_bytes(ledger[at : at + 4], "little")


def _read(cell: int, mark: int, data: bytes) -> tuple[int, list[Block]]:
    count, width, in_doubt = data[0], -(-data[0] // 8), mark in _IN_DOUBT
    if mark > _DRAFT:
        raise IndexError
    state, body = data[1 + mark % 2 * 2 * width :][: 2 * width], data[1 + 4 * width :]
    shown, forks = (int.from_bytes(half, "little") for half in (state[:width], state[width:]))
    *fields, scattered = _BODY.unpack_from(body)
    source = Source(*fields)
    layout = f"<{count * ID_BYTES}s{count * (2 + source.ranks) + 3 * scattered}Q"
    names, *numbers = struct.unpack_from(layout, body, _BODY.size)
    sums, parts = numbers[2 * count :], numbers[count * (2 + source.ranks) :]
    extents: dict[int, list[Extent]] = {}
    for start, offset, length in zip(parts[::3], parts[1::3], parts[2::3], strict=True):
        extents.setdefault(start, []).append((offset, length))
    blocks = [
        Block(
            source,
            name,
            numbers[count + at],
            tuple(sums[at * source.ranks : (at + 1) * source.ranks]),
            extents.get(numbers[at]) or [(numbers[at], source.size)],
            bool(forks >> at & 1),
            in_doubt,
        )
        for at, name in enumerate(split_ids(names))
        if shown >> at & 1
    ]
    return xxh3_64_intdigest(state, xxh3_64_intdigest(body, cell << 8 | count) ^ in_doubt), blocks


def _read_lone(cell: int, data: bytes) -> tuple[int, list[Block]]:
    name, generation, stamp, size, _, _, _, ranks, count = _LONE_HEAD.unpack_from(data)
    numbers = struct.unpack_from(f"<{ranks + 2 * count}Q", data, _LONE_HEAD.size)
    extents = list(zip(numbers[ranks::2], numbers[ranks + 1 :: 2], strict=True))
    source = Source(generation, bytes(ID_BYTES), size, ranks, 0.0)
    block = Block(source, name, stamp, numbers[:ranks], extents)
    return xxh3_64_intdigest(data, cell << 8 | _LONE), [block]
