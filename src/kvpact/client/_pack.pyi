from array import array

def pack_keys(
    keys: tuple[object, ...], longest: int, prefix: bytes, /
) -> tuple[bytes, bytes, bytes] | None:
    """The keys' lengths, their bytes end to end, and their pieces. With a `prefix`, each key must
    start with that and a place, which are left out of the first two. None unless every key is
    `bytes` with 1 to `longest` bytes beyond those, and there are at most MAX_KEYS."""

def prefix_keys(prefix: bytes, hashes: tuple[bytes, ...], /) -> tuple[bytes, ...]:
    """`prefix + hash` for each."""

def pack_slots(slots: tuple[object, ...], limit: int, /) -> bytes | None:
    """Four bytes a slot. None unless every slot is an `int` below `limit`."""

def count_users(users: array[int], slots: bytes, change: int, taking: bool, /) -> int:
    """Add `change` to each packed slot's entry, and return for how many that was done. When
    `taking`, it stops at an entry that is negative, or that is not 0 if `change` is negative."""

def first_in_use(users: array[int], slots: bytes, reload: bool, /) -> int:
    """The first slot that `count_users` could not take for a reload or an offload, or -1."""
