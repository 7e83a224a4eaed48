from array import array

def block_ids(scope: bytes, lengths: bytes, keys: bytes, pieces: bytes, /) -> bytes:
    """What the store calls each key's block, end to end. `scope` is a digest of the whole identity.

    With no `pieces`, an id is the 16-byte BLAKE2b of the scope and the key. Otherwise it is the
    place of its packed `chains.PIECE`, and then the 12-byte BLAKE2b: the block's *name*."""

def mix_salts(hashes: array[int], stamps: array[int], first_stamp: int, rank: int, /) -> None:
    """XOR `(first_stamp + stamp) ^ rank << 32` into each hash."""
