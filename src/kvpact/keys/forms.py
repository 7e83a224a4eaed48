"""The keys that kvpact hands out. Pure: no I/O and no clock.

A *plain* key is the caller's own bytes. Every other key is a header and then those bytes. A
*placed* key says where its block lives. An *exact* key also names one write, by its stamp.

| Field      | Bytes | Meaning                                                           |
|------------|-------|-------------------------------------------------------------------|
| mark       | 19    | MARK                                                              |
| form       | 1     | PLACED, or OF_PLAIN for the exact key of a plain one; + OF_TENANT |
| stamp      | 8     | Of the one write that will do, or 0 for any                       |
| tenant     | 12    | Its id. It is read only if the form has OF_TENANT                 |
| visit      | 4     | Of a placed key. See `client/generations.py`                      |
| generation | 16    | Its id                                                            |
| place      | 4     | See `chains.py`                                                   |

The header has MAX_KEY_BYTES, so such a key is longer than any plain one. Callers may have saved
their keys, so the fields never move. `client/_pack.c` has the same layout.
"""

from kvpact.keys.identity import ID_BYTES, TENANT_BYTES, generation_id
from kvpact.sizes import MAX_KEY_BYTES

MARK = b"kvpact placed key 1"
PLACED, OF_PLAIN = b"\0", b"\1"
OF_TENANT = 2
STAMP_BYTES = 8
VISIT_BYTES = 4
ORIGIN_BYTES = VISIT_BYTES + ID_BYTES
NO_ORIGIN = bytes(ORIGIN_BYTES)
"""The origin in the keys of a match that was refused or failed. Calls with them are refused."""

STAMP_FIELD = slice(len(MARK) + 1, len(MARK) + 1 + STAMP_BYTES)
PLACE_FIELD = slice(MAX_KEY_BYTES - 4, MAX_KEY_BYTES)

_STARTS = tuple(MARK + form.to_bytes() for form in range(2 * OF_TENANT))
_PLACED_STARTS = _STARTS[::OF_TENANT]


def origin_of(generation: str, visit: int) -> bytes:
    """What a key says of the weights that it is for."""
    return visit.to_bytes(VISIT_BYTES, "little") + generation_id(generation)


def header(form: bytes, origin: bytes, place: int = 0, tenant: bytes = b"") -> bytes:
    """With no stamp."""
    start = _STARTS[form[0] + (OF_TENANT if tenant else 0)] + bytes(STAMP_BYTES)
    return start + (tenant or bytes(TENANT_BYTES)) + origin + place.to_bytes(4, "little")


def has_header(key: bytes) -> bool:
    fits = MAX_KEY_BYTES < len(key) <= 2 * MAX_KEY_BYTES
    return fits and key.startswith(_STARTS)


def is_placed(key: bytes) -> bool:
    return has_header(key) and key.startswith(_PLACED_STARTS)


def hash_of(key: bytes) -> bytes:
    """The block hash or plain key that a key was made from. A plain key is its own."""
    return key[MAX_KEY_BYTES:] if has_header(key) else key


def stamp_of(key: bytes) -> int:
    """0 unless the key is exact."""
    stamp = key[STAMP_FIELD] if has_header(key) else b""
    return int.from_bytes(stamp, "little")


def place_of(key: bytes) -> int:
    """0 unless the key is placed."""
    return int.from_bytes(key[PLACE_FIELD], "little") if is_placed(key) else 0


def inexact(key: bytes) -> bytes:
    """The placed or plain key that an exact one came from. Any other key is its own. A plain key
    carries no tenant, so a call with it must name that again."""
    if not is_placed(key):
        return hash_of(key)
    return key[: STAMP_FIELD.start] + bytes(STAMP_BYTES) + key[STAMP_FIELD.stop :]
