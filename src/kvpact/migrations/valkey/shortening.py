"""The entries of the log by which releases 0.10 and 0.11 gave stored writes an earlier time.

This release makes none, but `shortening.lua` obeys them, whichever release made the write:

- An *expiry* names up to 64 writes by their stamps.
- A *debt* names a block, and covers its writes that were born before the call.
- A *blanket* covers a tenant's writes in a range of hash slots. While it is open, replicas of 0.11
  rely on it for further calls, so no server takes a write there that would last longer. Its
  *receipt* ends that reliance. A *closing* then dates it, and spares writes that are born later.

A replica of 0.11 searches for a block's other writes only if the tenant's *life*, the longest that
any of its writes was given, exceeds the call's `expire_s`.
"""

import struct
from collections import Counter
from importlib.resources import files
from math import ceil

from kvpact.keys.identity import TENANT_BYTES, digest
from kvpact.protocol.revocations import ENTRY, Log

READER = files(__package__).joinpath("shortening.lua").read_bytes()
LIBRARY_OF_0_11 = b"kvpact_589bd30271b3"

_LIFE, _CENSUS, _CLOSING = 20, 21, 40  # kinds of entries
_LIFE_ENTRY = struct.Struct(f"<Q{TENANT_BYTES}sIQ")  # the kind, a tenant, its length, milliseconds
_BLANKET = struct.Struct(">16xII8x")  # its first and its last hash slot
_RECEIPT_MARK, _MARK_AT = b"\xdc\xff", 14
_FOR_EVER_MS = (1 << 64) - 1
_MOST_LIVES, _OTHERS = 1 << 16, b"\0"  # further tenants share one life, under that name
_EXACT_LIVES = 8  # of one tenant. Further ones are rounded up, so that it has at most 72


def slots_of(blanket: bytes) -> tuple[int, int]:
    return _BLANKET.unpack(blanket)


def receipt_for(blanket: bytes) -> bytes:
    return blanket[:_MARK_AT] + _RECEIPT_MARK + blanket[_MARK_AT + len(_RECEIPT_MARK) :]


def closing_of(blanket: bytes, date_ms: int) -> bytes:
    return ENTRY.pack(_CLOSING, digest(blanket), date_ms)


class Lives:
    """Those of one log, which it follows."""

    def __init__(self, log: Log) -> None:
        self._log, self._read, self._are_kept = log, 0, False
        self._longest_ms: dict[bytes, int] = {}
        self._entries, self._count = Counter[bytes](), 0

    @property
    def are_kept(self) -> bool:
        """Whether release 0.11 has ever been given an `expire_s` in this store."""
        self._follow()
        return self._are_kept

    def entries_for(self, tenant: bytes, life_s: float | None) -> list[bytes]:
        """What the log lacks, if the tenant is to have such a write."""
        self._follow()
        if tenant not in self._longest_ms and self._count >= _MOST_LIVES:
            tenant = _OTHERS
        life_ms = _FOR_EVER_MS if life_s is None else ceil(life_s * 1000)
        if life_ms <= self._longest_ms.get(tenant, -1):
            return []
        if self._entries[tenant] >= _EXACT_LIVES:
            life_ms = (1 << life_ms.bit_length()) - 1
        return [_LIFE_ENTRY.pack(_LIFE, tenant, len(tenant), life_ms)]

    def _follow(self) -> None:
        new, self._read = self._log.entries[self._read :], len(self._log.entries)
        for kind, padded, length, life_ms in map(_LIFE_ENTRY.unpack, new):
            self._are_kept |= kind in (_LIFE, _CENSUS)
            if kind == _LIFE:
                tenant = padded[:length]
                self._longest_ms[tenant] = max(life_ms, self._longest_ms.get(tenant, 0))
                self._entries[tenant] += 1
                self._count += 1
