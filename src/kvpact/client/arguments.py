"""Checks on what a scheduler passes. They raise before anything has changed."""

import operator
import os
from collections.abc import Iterable, Sequence
from functools import lru_cache
from numbers import Real
from typing import NamedTuple

from kvpact.client._pack import copy_keys, make_keys, pack_keys, pack_slots
from kvpact.client.copied_keys import CopiedKeys
from kvpact.keys.chains import Piece
from kvpact.keys.forms import PLACE_FIELD, PLACED, STAMP_BYTES, has_header, header
from kvpact.keys.identity import digest
from kvpact.sizes import MAX_KEY_BYTES, MAX_KEYS

IDS = range(-(1 << 63), 1 << 63)
MAX_WAIT_S = 1 << 32  # a longer wait is cut to this, so that its end fits 64 bits in nanoseconds
MAX_QUEUED_BLOCKS = 1 << 32
PLACED_HASH = "a chain is block hashes, not the placed keys or exact keys that a completion gave"


Label = bytes | str | int | None


class SlotRangeError(IndexError, ValueError):
    pass


class Keys(NamedTuple):
    """A call's keys, both as they were given and packed for `Submit`."""

    keys: Sequence[bytes]
    lengths: bytes
    joined: bytes
    pieces: bytes  # empty unless they are placed
    # The visits of placed keys, and then the generation. None if no key has a header, and empty if
    # their generations differ.
    origin: bytes | None
    wanted: bytes  # each key's stamp, or 0. Empty if no key is exact
    tenant: bytes | None  # the id in the headers, if they have one. None if they differ in that
    headed: int  # the keys that have a header


def checked_keys(keys: Iterable[bytes]) -> Keys:
    if isinstance(keys, (bytes, str)):
        raise TypeError("keys is a sequence of keys; write [key] for one")
    keys = tuple(keys)
    if not 0 < len(keys) <= MAX_KEYS:
        raise ValueError(f"an operation has 1 to {MAX_KEYS} keys, not {len(keys)}")
    if packed := pack_keys(keys):
        return tuple.__new__(Keys, (keys, *packed))  # `Keys(...)` would be one more call in Python
    if copied := _pack_copy(keys):
        return copied
    for key in keys:
        _checked_key(key)
    raise ValueError(
        "an operation takes placed keys or plain ones, not both. An exact key counts as the key "
        "that it came from"
    )


def checked_hashes(hashes: Iterable[bytes]) -> tuple[bytes, ...]:
    """Any number of block hashes."""
    if isinstance(hashes, (bytes, str)):
        raise TypeError("hashes is a sequence of hashes; write [hash] for one")
    hashes = tuple(hashes)
    parts = (hashes[start : start + MAX_KEYS] for start in range(0, len(hashes), MAX_KEYS))
    if not all(
        (packed := pack_keys(part)) and Keys(part, *packed).origin is None for part in parts
    ):
        hashes = tuple(map(_checked_key, hashes))
        if any(map(has_header, hashes)):
            raise ValueError(PLACED_HASH)
    return hashes


def placed_keys(
    origin: bytes,
    pieces: Sequence[Piece],
    hashes: tuple[bytes, ...],
    stamps: bytes = b"",
    tenant: bytes = b"",
) -> tuple[bytes, ...]:
    """Build placed keys from the parts that `checked_keys` takes them apart into. Those that have
    a stamp, which are the first ones, are exact."""
    placeless = _placeless_header(origin, tenant)
    if len(pieces) == 1:
        return make_keys(placeless + pieces[0][0].to_bytes(4, "little"), hashes, stamps)
    keys: list[bytes] = []
    for place, count in pieces:
        start, stop = len(keys), len(keys) + count
        own = stamps[start * STAMP_BYTES : stop * STAMP_BYTES]
        keys += make_keys(placeless + place.to_bytes(4, "little"), hashes[start:stop], own)
    return tuple(keys)


@lru_cache(16)
def _placeless_header(origin: bytes, tenant: bytes) -> bytes:
    return header(PLACED, origin, tenant=tenant)[: PLACE_FIELD.start]


def _pack_copy(keys: tuple[bytes, ...]) -> Keys | None:
    if (copied := copy_keys(keys)) is None:
        return None
    lengths, joined, longest = copied
    copy = CopiedKeys(lengths, joined)
    if longest <= MAX_KEY_BYTES:
        return Keys(copy, lengths, joined, b"", None, b"", b"", 0)
    packed = pack_keys((), lengths, joined)
    return Keys(copy, *packed) if packed else None


def _checked_key(key: object) -> bytes:
    if not isinstance(key, (bytes, bytearray, memoryview)):
        raise TypeError(f"a key is bytes, not {type(key).__name__}")
    view = memoryview(key)
    if 0 < view.nbytes <= 2 * MAX_KEY_BYTES:
        data = view.tobytes()
        if len(data) <= MAX_KEY_BYTES or has_header(data):
            return data
    raise ValueError(
        f"a key is 1 to {MAX_KEY_BYTES} bytes, not {view.nbytes}; derive_key shortens one"
    )


def checked_slots(slots: Iterable[int], keys: int, limit: int) -> tuple[tuple[int, ...], bytes]:
    """The slots, and the same packed for the executor."""
    # Arrays of numpy and torch give plain integers far faster than one at a time.
    slots = tuple(slots.tolist() if hasattr(slots, "tolist") else slots)
    if len(slots) != keys:
        raise ValueError(f"{keys} keys need {keys} slots, not {len(slots)}")
    if (packed := pack_slots(slots, limit)) is not None:
        return slots, packed
    slots = tuple(map(operator.index, slots))  # which gives `int` itself, for a subclass too
    if (packed := pack_slots(slots, limit)) is not None:
        return slots, packed
    outside = next(slot for slot in slots if not 0 <= slot < limit)
    raise SlotRangeError(f"slot {outside} is outside this pool of {limit}")


def checked_label(label: Label) -> bytes:
    if label is None:
        return b""
    if not isinstance(label, (bytes, str, int)):
        raise TypeError(f"a label is bytes, str or int, not {type(label).__name__}")
    return digest(label)


def checked_deadline(deadline_s: float, now_ns: int) -> int:
    """The deadline as a time on the clock of `now_ns`. Never 0, which means no deadline."""
    if not isinstance(deadline_s, (float, Real)):  # the second test is slow
        raise TypeError(f"deadline_s is a number of seconds, not {type(deadline_s).__name__}")
    if not deadline_s >= 0:
        raise ValueError(f"deadline_s counts from the submit, so it cannot be {deadline_s}")
    return max(now_ns + int(float(min(deadline_s, MAX_WAIT_S)) * 1e9), 1)


def checked_age(age_s: float, now_ns: int) -> int:
    """As a time on the clock of `now_ns`. Never 0, which means none."""
    if not isinstance(age_s, (float, Real)):
        raise TypeError(f"age_s is a number of seconds, not {type(age_s).__name__}")
    if not age_s >= 0:
        raise ValueError(f"age_s counts back from the submit, so it cannot be {age_s}")
    return max(now_ns - int(float(min(age_s, now_ns / 1e9)) * 1e9), 1)


def checked_queue_limit(blocks: int) -> int:
    if not 1 <= operator.index(blocks) <= MAX_QUEUED_BLOCKS:
        raise ValueError(f"max_queued_blocks must be at least 1 and at most 2**32, not {blocks}")
    return int(blocks)


def checked_cpus(cpus: Iterable[int] | None) -> set[int] | None:
    if cpus is None:
        return None
    cores, count = set(map(operator.index, cpus)), os.sysconf("SC_NPROCESSORS_CONF")
    if not cores or not cores <= set(range(count)):
        raise ValueError(f"cpus must be some of the cores 0 to {count - 1}, not {sorted(cores)}")
    return cores


def checked_id(op_id: int, last: int | None) -> int:
    op_id = operator.index(op_id)
    if op_id not in IDS:
        raise ValueError("op_id must be a signed 64-bit integer")
    if last is not None and op_id <= last:
        raise ValueError(f"op_id {op_id} does not rise: the last of its kind was {last}")
    return op_id
