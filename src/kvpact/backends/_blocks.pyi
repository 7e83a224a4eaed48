from array import array

def block_ids(scope: bytes, lengths: bytes, keys: bytes, pieces: bytes, /) -> bytes:
    """What the store calls each key's block, end to end. `scope` is a digest of the whole identity.

    With no `pieces`, an id is the 16-byte BLAKE2b of the scope and the key. Otherwise it is the
    place of its packed `chains.PIECE`, and then the 12-byte BLAKE2b: the block's *name*."""

def salts(ids: bytes, stamps: array[int], ranks: bytes, /) -> bytes:
    """For each block, and in it for each rank, 64 bits: the id's first ^ stamp ^ rank << 32."""

def pick_ids(ids: bytes, positions: array[int], /) -> bytes:
    """The ids at these positions, which are an array("H")."""
