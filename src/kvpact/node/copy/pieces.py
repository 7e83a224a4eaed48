"""The descriptions of blocks that nodes send each other. Pure: no I/O and no clock."""

from array import array
from bisect import bisect
from itertools import accumulate

from msgspec.structs import replace
from xxhash import xxh3_64

from kvpact.keys.identity import ID_BYTES, TENANT_BYTES
from kvpact.net.links import ProtocolError
from kvpact.net.transfer import DISCARD
from kvpact.node.memory.segment import block_sizes
from kvpact.protocol.copies import Known, Piece
from kvpact.protocol.keeping import Amendment
from kvpact.sizes import Extent

SUM_BYTES, SIZE_BYTES = 8, 4
UNIT_BYTES = 64 << 10  # of a parcel, which is what a `Grant` counts as a slice
MAX_FRAME_UNITS = 256


class Cargo:
    """The bytes of a parcel, end to end, and where they lie in an arena."""

    def __init__(self, extents: list[Extent]) -> None:
        self._extents = extents
        self._starts = list(accumulate([size for _, size in extents], initial=0))
        self.size_bytes = self._starts.pop()

    def part(self, offset: int, size_bytes: int) -> list[Extent]:
        found, at = [], bisect(self._starts, offset) - 1
        while size_bytes:
            (start, length), skipped = self._extents[at], offset - self._starts[at]
            length = min(length - skipped, size_bytes)
            found.append((start if start == DISCARD else start + skipped, length))
            at, offset, size_bytes = at + 1, offset + length, size_bytes - length
        return found


def digest_of(memory: memoryview, extents: list[Extent]) -> int:
    hashed = xxh3_64()
    for start, length in extents:
        hashed.update(memory[start : start + length])
    return hashed.intdigest()


def has_terms(piece: Piece) -> bool:
    return bool(piece.tenant or piece.era or piece.keeping)


def stored_sizes(piece: Piece) -> list[int]:
    """Of each of its blocks. Raises ProtocolError unless the piece adds up."""
    count, odd = divmod(len(piece.ids), ID_BYTES)
    stored = [piece.block_bytes] * count
    if piece.sizes:
        if len(piece.sizes) != SIZE_BYTES * count * piece.ranks:
            raise ProtocolError("a piece without a size for each slice")
        stored = block_sizes(sizes := array("I", piece.sizes), piece.ranks)
        if 0 in sizes or max(stored) > piece.block_bytes:
            raise ProtocolError("a piece with impossible sizes")
    lengths = len(piece.stamps), len(piece.sums), len(piece.forks)
    fits = lengths == (8 * count, SUM_BYTES * count * piece.ranks, count)
    fits &= len(piece.tenant) in (0, TENANT_BYTES)
    if fits and (doubt := piece.unsettled):
        positions = set(array("H", doubt.positions)) if len(doubt.positions) == 2 * count else set()
        fits = len(positions) == count and all(at < doubt.count for at in positions)
    if odd or not fits or not all(array("Q", piece.stamps)):
        raise ProtocolError("a piece that does not add up")
    return stored


def count_writes(ids: bytes, stamps: bytes) -> int:
    """Raises ProtocolError unless each block has a stamp."""
    count, odd = divmod(len(ids), ID_BYTES)
    if odd or len(stamps) != 8 * count or not all(array("Q", stamps)):
        raise ProtocolError("blocks without their stamps")
    return count


def move_to(place: int, blocks: Piece | Known) -> None:
    """Makes them those of another place, where they are not retained. They still have two
    copies if their originals do, since a match's keys may name that place."""
    words = memoryview(ids := bytearray(blocks.ids)).cast("I")[:: ID_BYTES // 4]
    if isinstance(blocks, Piece):  # the start of its id is mixed into each of a block's sums
        sums, ranks = array("Q", blocks.sums), blocks.ranks
        mixed = [each ^ words[at // ranks] ^ place for at, each in enumerate(sums)]
        blocks.sums, blocks.forks = array("Q", mixed).tobytes(), bytes(len(words))
    else:
        blocks.ends_in_fork = False
    words[:] = array("I", [place]) * len(words)
    terms = blocks.keeping and replace(blocks.keeping, retain_s=0.0)
    blocks.ids, blocks.on_disk = bytes(ids), False
    blocks.keeping = None if terms == Amendment() else terms
