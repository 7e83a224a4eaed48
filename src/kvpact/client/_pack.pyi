from array import array
from typing import overload

def pack_keys(
    keys: tuple[object, ...], lengths: bytes = ..., joined: bytes = ..., /
) -> tuple[bytes, bytes, bytes, bytes | None, bytes, bytes | None, int] | None:
    """The fields of `arguments.Keys` that follow the keys. None unless each is a valid key of the
    type `bytes`, all or none are placed, and there are at most MAX_KEYS. `lengths` and `joined`,
    from `copy_keys`, stand in for `keys`."""

def copy_keys(keys: tuple[object, ...], /) -> tuple[bytes, bytes, int] | None:
    """Their lengths, their bytes and the greatest length. None unless each is `bytes`, a
    `bytearray` or a `memoryview`, of 1 to twice MAX_KEY_BYTES, and there are at most MAX_KEYS."""

@overload
def make_keys(header: bytes, keys: tuple[bytes, ...], stamps: bytes, /) -> tuple[bytes, ...]:
    """Each key with a header, which is its own or else `header`. The first ones get the stamps."""

@overload
def make_keys(
    header: bytes, keys: tuple[bytes, ...], stamps: bytes, codes: bytes, /
) -> tuple[bytes | None, ...]:
    """Likewise, but None for a key that has a negative code or no stamp."""

def pack_slots(slots: tuple[object, ...], limit: int, /) -> bytes | None:
    """Four bytes a slot. None unless every slot is an `int` below `limit`."""

def count_users(users: array[int], slots: bytes, change: int, taking: bool, /) -> int:
    """Add `change` to each packed slot's entry, and return for how many that was done. When
    `taking`, it stops at an entry that is negative, or that is not 0 if `change` is negative."""

def first_in_use(users: array[int], slots: bytes, reload: bool, /) -> int:
    """The first slot that `count_users` could not take for a reload or an offload, or -1."""
