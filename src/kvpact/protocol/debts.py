"""Entries of the log that take an earlier expiry to nodes that are away. Pure: no I/O and no clock.

Nobody else knows which writes such a node has. So a *debt* names a block, wherever it lies, and
covers its writes that began before the call. A node *pays* it before it saves it or serves that
block: it enters those writes as in `expiries.py`. A debt is passing, but no executor adds a horizon
beyond it until every node has saved it.

Release 0.10 takes a debt for an expiry of stamps that no write has, and so only passes it on.
"""

import struct
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from kvpact.protocol.horizons import EXPIRY

NAME_BYTES = 8  # the end of a block's id, which is the same at every place. As in ids.c
MOST_DEBTS = 1 << 17  # of all tenants
ASSURED_DEBTS = 256  # of one, whatever the others have, until the log has twice as many

# As an expiry's entry, with the call's start, a mark and the block's name in place of the stamps.
_ENTRY = struct.Struct(f"<BI3s6s2s{NAME_BYTES}s6s2s")
_MARK, _MARK_AT = b"\xde\xff", 14


class Debt(NamedTuple):
    """Its times are Unix times."""

    name: bytes
    called_s: float
    expires_s: float

    @classmethod
    def of(cls, entry: bytes) -> "Debt":
        _, _, _, called, _, name, expires, _ = _ENTRY.unpack(entry)
        return cls(name, _seconds(called), _seconds(expires))

    def entry(self, tenant: bytes, until_s: int) -> bytes:
        what = _packed(self.called_s), _MARK, self.name, _packed(self.expires_s)
        return _ENTRY.pack(EXPIRY, until_s, tenant, *what, tenant[3:])


def is_debt(entry: bytes) -> bool:
    return entry[0] == EXPIRY and entry.startswith(_MARK, _MARK_AT)


def names_of(blocks: Iterable[bytes]) -> list[bytes]:
    return [block[-NAME_BYTES:] for block in blocks]


def with_names(blocks: Iterable[bytes], names: Iterable[bytes]) -> list[bytes]:
    wanted = set(names)
    return [block for block in blocks if block[-NAME_BYTES:] in wanted]


def _packed(time_s: float) -> bytes:
    return max(int(time_s * 1000), 0).to_bytes(6, "little")


def _seconds(packed: bytes) -> float:
    return int.from_bytes(packed, "little") / 1000


def _account(entry: bytes) -> bytes:
    return entry[5:8] + entry[-2:]


class Debts:
    """Those of one log."""

    def __init__(self) -> None:
        self.count = 0
        self._by_until: dict[int, list[bytes]] = {}
        self._by_account = Counter[bytes]()

    def add(self, entry: bytes, until_s: int) -> None:
        self.count += 1
        self._by_until.setdefault(until_s, []).append(entry)
        self._by_account[_account(entry)] += 1

    def any_before(self, horizon_s: int) -> bool:
        return min(self._by_until, default=horizon_s) < horizon_s

    def before(self, horizon_s: int) -> list[bytes]:
        """Those that would leave the log for that horizon."""
        return [e for until_s, own in self._by_until.items() if until_s < horizon_s for e in own]

    def follow_horizon(self, horizon_s: int) -> None:
        gone = self.before(horizon_s)
        self.count -= len(gone)
        self._by_account -= Counter(map(_account, gone))
        self._by_until = {s: own for s, own in self._by_until.items() if s >= horizon_s}

    def has_room_for(self, entries: list[bytes]) -> bool:
        """They are of one tenant, which may have as many as it leaves for the others."""
        own, total = self._by_account[_account(entries[0])], self.count + len(entries)
        is_assured = own < ASSURED_DEBTS and total <= 2 * MOST_DEBTS
        return is_assured or own + len(entries) <= MOST_DEBTS - total
