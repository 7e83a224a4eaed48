"""How entries leave the log of revocations. Pure: no I/O and no clock.

An entry about writes that expire anyway is *passing*: it says until when it is needed. A *horizon*
is an entry that revokes all writes which expire before its time. So it implies every passing entry
with an earlier time, earlier horizons included, and takes their place. A copy of the log thus loses
entries but never what they meant, and copies still merge in any order, with no clock.
Only executors of releases 0.10 and 0.11 add one to a store's log.
"""

import struct
from collections.abc import Collection, Iterable

EXPIRY, HORIZON = 9, 11  # only the first byte of these entries is their kind
FOR_EVER = (1 << 32) - 1

_START = struct.Struct("<BI")  # the kind, and the Unix time until which it is needed, or 0
_REST = bytes(27)  # of a horizon

Record = tuple[bytes, bytes]
"""A store's id, and an entry of its log."""


def horizon(time_s: int) -> bytes:
    return _START.pack(HORIZON, time_s) + _REST


def needed_until(entry: bytes) -> int:
    return (entry[0] in (EXPIRY, HORIZON) and _START.unpack_from(entry)[1]) or FOR_EVER


def horizon_of(entries: Iterable[bytes]) -> int:
    """The latest among them, or 0."""
    found = [entry for entry in entries if entry[0] == HORIZON and entry.endswith(_REST)]
    return max([_START.unpack_from(entry)[1] for entry in found], default=0)


def needed(entries: Collection[bytes]) -> list[bytes]:
    """Of one log."""
    horizon_s = horizon_of(entries)
    return [entry for entry in entries if not horizon_s or needed_until(entry) >= horizon_s]


def add_records(records: dict[Record, None], new: Collection[Record]) -> None:
    """And takes out those that a new horizon implies."""
    records.update(dict.fromkeys(new))
    for store in {store for store, entry in new if entry[0] == HORIZON}:
        own = [entry for each, entry in records if each == store]
        for entry in set(own).difference(needed(own)):
            del records[store, entry]
