"""Entries of the log by which release 0.11 took an earlier expiry to nodes that were away. Pure.

A *debt* names a block, wherever it lies, and covers its writes that began before the call. Once
there was no room for more names, a *blanket* stood for all of a tenant's further calls, until its
node entered a *receipt*. `migrations/expiries.py` obeys both.
"""

import struct
from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from kvpact.keys.identity import digest
from kvpact.protocol.horizons import EXPIRY

NAME_BYTES = 8  # the end of a block's id, which is the same at every place. As in ids.c
ROUNDING_S = 0.01  # of a life, by entries and drives

# In place of a tenant's account. No log but a node's own has the second.
ALL_TENANTS, ALL_EXPIRING = b"\xff" * 5, b"\xfe" * 5

# As an expiry's entry, with the call's start, a mark and a name in place of the stamps.
_ENTRY = struct.Struct(f"<BI3s6s2s{NAME_BYTES}s6s2s")
_DEBT, _BLANKET, _RECEIPT = _MARKS = b"\xde\xff", b"\xdd\xff", b"\xdc\xff"
_MARK_AT = 14
STEM_BYTES = 4  # of that name, which tell whose a blanket is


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
        what = _packed(self.called_s), _DEBT, self.name, _packed(self.expires_s)
        return _ENTRY.pack(EXPIRY, until_s, tenant, *what, tenant[3:])


class Blanket(NamedTuple):
    account: bytes
    node: bytes  # begins as `name_of_node` does
    called_s: float  # of its first call
    expires_s: float  # none of its calls gives an earlier time

    @property
    def life_s(self) -> float:
        """None of its calls gives a shorter one."""
        return max(self.expires_s - self.called_s, 0)

    @classmethod
    def of(cls, entry: bytes) -> "Blanket":
        return cls(account_in(entry), *Debt.of(entry))

    def entry(self, until_s: int) -> bytes:
        return _marked(Debt(*self[1:]).entry(self.account, until_s), _BLANKET)

    def covers(self, tenant: bytes, expires_s: float) -> bool:
        """A write with that own expiry."""
        return expires_s > self.expires_s and self.account in accounts_of(tenant, expires_s)


def is_debt(entry: bytes) -> bool:
    """Or a blanket, or a receipt."""
    return entry[0] == EXPIRY and entry.startswith(_MARKS, _MARK_AT)


def names_a_block(entry: bytes) -> bool:
    return entry[0] == EXPIRY and entry.startswith(_DEBT, _MARK_AT)


def is_blanket(entry: bytes) -> bool:
    return entry[0] == EXPIRY and entry.startswith(_BLANKET, _MARK_AT)


def receipt_for(blanket: bytes) -> bytes:
    return _marked(blanket, _RECEIPT)


def account_in(entry: bytes) -> bytes:
    """The start of its tenant's id, which will do for the id in all of this module."""
    return entry[5:8] + entry[-2:]


def accounts_of(tenant: bytes, expires_s: float = inf) -> list[bytes]:
    """Those whose blankets concern such a write. The tenant's own comes first."""
    return [tenant[:5].ljust(5, b"\0"), ALL_TENANTS] + [ALL_EXPIRING] * (expires_s < inf)


def name_of_node(name: str) -> bytes:
    """From its name in the map, or its address in a fixed list."""
    return digest("node", name)[:NAME_BYTES]


def names_of(blocks: Iterable[bytes]) -> list[bytes]:
    return [block[-NAME_BYTES:] for block in blocks]


def with_names(blocks: Iterable[bytes], names: Iterable[bytes]) -> list[bytes]:
    wanted = set(names)
    return [block for block in blocks if block[-NAME_BYTES:] in wanted]


def _packed(time_s: float) -> bytes:
    return min(max(int(time_s * 1000), 0), (1 << 48) - 1).to_bytes(6, "little")


def _seconds(packed: bytes) -> float:
    return int.from_bytes(packed, "little") / 1000


def _marked(entry: bytes, mark: bytes) -> bytes:
    return entry[:_MARK_AT] + mark + entry[_MARK_AT + len(mark) :]
