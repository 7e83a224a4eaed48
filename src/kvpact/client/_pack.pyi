from array import array

def pack_keys(
    keys: tuple[object, ...],
    longest: int,
    mark: bytes,
    lengths: bytes = ...,
    joined: bytes = ...,
    /,
) -> tuple[bytes, bytes, bytes, bytes | None, bytes] | None:
    """The fields of `arguments.Keys` that follow the keys. With a `mark`, each key must be a placed
    one. None unless every key is `bytes` with 1 to `longest` bytes beyond its placing, and there
    are at most MAX_KEYS. `lengths` and `joined`, from `copy_keys`, stand in for `keys`."""

def copy_keys(keys: tuple[object, ...], /) -> tuple[bytes, bytes, int] | None:
    """Their lengths, their bytes and the greatest length. None unless each is `bytes`, a
    `bytearray` or a `memoryview`, of 1 to twice MAX_KEY_BYTES, and there are at most MAX_KEYS."""

def prefix_keys(prefix: bytes, hashes: tuple[bytes, ...], /) -> tuple[bytes, ...]:
    """`prefix + hash` for each."""

def pack_slots(slots: tuple[object, ...], limit: int, /) -> bytes | None:
    """Four bytes a slot. None unless every slot is an `int` below `limit`."""

def count_users(users: array[int], slots: bytes, change: int, taking: bool, /) -> int:
    """Add `change` to each packed slot's entry, and return for how many that was done. When
    `taking`, it stops at an entry that is negative, or that is not 0 if `change` is negative."""

def first_in_use(users: array[int], slots: bytes, reload: bool, /) -> int:
    """The first slot that `count_users` could not take for a reload or an offload, or -1."""
