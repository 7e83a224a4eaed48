"""What kvpact's things are called in Valkey, and which hash slot a cluster keeps them in."""

from binascii import crc_hqx, hexlify
from collections.abc import Iterable
from functools import cache
from itertools import product

HASH_SLOTS = 16384
KEY_PATTERN = b"kvpact:{*"


def block_keys(blocks: Iterable[bytes], placed: bool) -> list[bytes]:
    """A placed block lies with its whole run, in the hash slot that the run's place names."""
    if not placed:
        return [b"kvpact:{%b}:" % hexlify(block) for block in blocks]
    return [key_in_slot(hash_slot(block, placed), hexlify(block)) for block in blocks]


def write_key(block_key: bytes, ticket: int) -> bytes:
    """Where a write is staged. `blocks.lua` builds the same key."""
    return b"%b%016x" % (block_key, ticket)


def hash_slot(block: bytes, placed: bool = False) -> int:
    """Where a cluster keeps a block's keys."""
    if placed:
        return int.from_bytes(block[:4], "little") % HASH_SLOTS
    return crc_hqx(hexlify(block), 0) % HASH_SLOTS


def slot_of_key(key: bytes) -> int:
    return crc_hqx(key[key.index(b"{") + 1 : key.index(b"}")], 0) % HASH_SLOTS


def key_in_slot(slot: int, name: bytes) -> bytes:
    return b"kvpact:{%b}%b:" % (_hash_tags()[slot], name)


@cache
def _hash_tags() -> dict[int, bytes]:
    """For each hash slot, four characters that Valkey hashes to it."""
    tags = map(bytes, product(b"@ABCDEFGHIJKLMNO", repeat=4))
    return {crc_hqx(tag, 0) % HASH_SLOTS: tag for tag in tags}
