"""Checks on what a scheduler passes. They raise before anything has changed."""

import operator
import os
from collections.abc import Iterable, Sequence
from numbers import Real
from typing import NamedTuple

from kvpact.chains import MARK, NO_MAP, ORIGIN_BYTES, PIECE, VISIT_BYTES, Piece, hash_of, is_placed
from kvpact.client._pack import pack_keys, pack_slots, prefix_keys
from kvpact.identity import digest
from kvpact.sizes import MAX_KEY_BYTES, MAX_KEYS

MAX_ID = (1 << 63) - 1
MAX_DEADLINE_NS = 1 << 62
PLACED_HASH = "a chain is block hashes, not the placed keys that a match gave"


Label = bytes | str | int | None
_ORIGIN_AT = len(MARK) + len(NO_MAP)


class SlotRangeError(IndexError, ValueError):
    pass


class Keys(NamedTuple):
    """A call's keys, both as they were given and packed for `Submit`."""

    keys: tuple[bytes, ...]
    lengths: bytes
    joined: bytes
    pieces: bytes
    origin: bytes | None  # of placed keys; empty if their generations differ
    map_ids: bytes = b""  # that placed keys name: one, or else one for each piece


def checked_keys(keys: Iterable[bytes]) -> Keys:
    if isinstance(keys, (bytes, str)):
        raise TypeError("keys is a sequence of keys; write [key] for one")
    keys = tuple(keys)
    if not 0 < len(keys) <= MAX_KEYS:
        raise ValueError(f"an operation has 1 to {MAX_KEYS} keys, not {len(keys)}")
    if packed := _pack(keys):
        return packed
    keys = tuple(map(_checked_key, keys))
    if packed := _pack(keys):
        return packed
    if not all(map(is_placed, keys)):
        raise ValueError("an operation takes placed keys or plain ones, not both")
    # Keys that came from different replicas may differ only in their visit, since each replica
    # counts its own. The call is then judged by the oldest visit.
    at, end = _ORIGIN_AT, _ORIGIN_AT + VISIT_BYTES
    oldest = min(key[at:end] for key in keys)
    if packed := _pack(tuple(key[:at] + oldest + key[end:] for key in keys)):
        return packed._replace(keys=keys)
    return checked_keys(map(hash_of, keys))._replace(keys=keys, origin=b"")


def checked_hashes(hashes: Iterable[bytes]) -> tuple[bytes, ...]:
    """Any number of block hashes."""
    if isinstance(hashes, (bytes, str)):
        raise TypeError("hashes is a sequence of hashes; write [hash] for one")
    hashes = tuple(hashes)
    parts = (hashes[start : start + MAX_KEYS] for start in range(0, len(hashes), MAX_KEYS))
    if not all(pack_keys(part, MAX_KEY_BYTES, b"") for part in parts):
        hashes = tuple(map(_checked_key, hashes))
        if any(map(is_placed, hashes)):
            raise ValueError(PLACED_HASH)
    return hashes


def placed_keys(
    map_id: bytes, origin: bytes, pieces: Sequence[Piece], hashes: tuple[bytes, ...]
) -> tuple[bytes, ...]:
    """Build placed keys from the parts that `checked_keys` takes them apart into."""
    keys: list[bytes] = []
    for place, count in pieces:
        prefix = MARK + map_id + origin + place.to_bytes(4, "little")
        if count == len(hashes):
            return prefix_keys(prefix, hashes)
        keys += prefix_keys(prefix, hashes[len(keys) : len(keys) + count])
    return tuple(keys)


def _pack(keys: tuple[bytes, ...]) -> Keys | None:
    first = keys[0]
    prefix = (
        first[: _ORIGIN_AT + ORIGIN_BYTES] if type(first) is bytes and is_placed(first) else b""
    )
    if packed := pack_keys(keys, MAX_KEY_BYTES, prefix):
        return Keys(keys, *packed, prefix[_ORIGIN_AT:] or None, prefix[len(MARK) : _ORIGIN_AT])
    return _pack_halves(keys) if prefix and len(keys) > 1 else None


def _pack_halves(keys: tuple[bytes, ...]) -> Keys | None:
    """For placed keys of matches between which the store's map has changed."""
    one = _pack(keys[: len(keys) // 2])
    two = one and _pack(keys[len(keys) // 2 :])
    if not (one and two and one.origin == two.origin):
        return None
    if one.map_ids == two.map_ids and len(one.map_ids) == len(NO_MAP):
        map_ids = one.map_ids
    else:
        map_ids = _map_of_each_piece(one) + _map_of_each_piece(two)
    packed = one.lengths + two.lengths, one.joined + two.joined, one.pieces + two.pieces
    return Keys(keys, *packed, one.origin, map_ids)


def _map_of_each_piece(keys: Keys) -> bytes:
    pieces = len(keys.pieces) // PIECE.size
    return keys.map_ids * pieces if len(keys.map_ids) == len(NO_MAP) else keys.map_ids


def _checked_key(key: object) -> bytes:
    if not isinstance(key, (bytes, bytearray, memoryview)):
        raise TypeError(f"a key is bytes, not {type(key).__name__}")
    view = memoryview(key)
    if 0 < view.nbytes <= 2 * MAX_KEY_BYTES:
        data = view.tobytes()
        if len(data) <= MAX_KEY_BYTES or is_placed(data):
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
    return checked_slots([_plain_slot(slot, limit) for slot in slots], keys, limit)


def _plain_slot(slot: int, limit: int) -> int:
    if not 0 <= (index := int(operator.index(slot))) < limit:
        raise SlotRangeError(f"slot {index} is outside this pool of {limit}")
    return index


def checked_label(label: Label) -> bytes:
    if label is None:
        return b""
    if not isinstance(label, (bytes, str, int)):
        raise TypeError(f"a label is bytes, str or int, not {type(label).__name__}")
    return digest(label)


def checked_deadline(deadline_s: float, now_ns: int) -> int:
    """The deadline as a time on the clock of `now_ns`. Never 0, which means no deadline."""
    if not isinstance(deadline_s, Real):
        raise TypeError(f"deadline_s is a number of seconds, not {type(deadline_s).__name__}")
    if not deadline_s >= 0:
        raise ValueError(f"deadline_s counts from the submit, so it cannot be {deadline_s}")
    return max(now_ns + int(min(float(deadline_s) * 1e9, MAX_DEADLINE_NS)), 1)


def checked_cpus(cpus: Iterable[int] | None) -> set[int] | None:
    if cpus is None:
        return None
    cores, count = set(map(operator.index, cpus)), os.sysconf("SC_NPROCESSORS_CONF")
    if not cores or not cores <= set(range(count)):
        raise ValueError(f"cpus must be some of the cores 0 to {count - 1}, not {sorted(cores)}")
    return cores


def checked_id(op_id: int, last: int | None) -> int:
    op_id = operator.index(op_id)
    if abs(op_id) > MAX_ID:
        raise ValueError("op_id must fit a signed 64-bit integer")
    if last is not None and op_id <= last:
        raise ValueError(f"op_id {op_id} does not rise: the last of its kind was {last}")
    return op_id
