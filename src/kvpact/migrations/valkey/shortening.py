"""The entries of the log by which releases 0.10 and 0.11 gave stored writes an earlier time.

This release makes none, but `shortening.lua` obeys them, whichever release made the write:

- An *expiry* names up to 64 writes by their stamps.
- A *debt* names a block, and covers its writes that were born before the call.
- A *blanket* covers a tenant's writes in a range of hash slots. While it is open, replicas of 0.11
  relied on it for further calls, so no server takes a write there that would last longer. Its
  *receipt* ends that reliance. A *closing* then dates it, and spares writes that are born later.
"""

import struct
from importlib.resources import files

from kvpact.keys.identity import digest
from kvpact.protocol.revocations import ENTRY

READER = files(__package__).joinpath("shortening.lua").read_bytes()

_CLOSING = 40  # a kind of entry
_BLANKET = struct.Struct(">16xII8x")  # its first and its last hash slot
_RECEIPT_MARK, _MARK_AT = b"\xdc\xff", 14


def slots_of(blanket: bytes) -> tuple[int, int]:
    return _BLANKET.unpack(blanket)


def receipt_for(blanket: bytes) -> bytes:
    return blanket[:_MARK_AT] + _RECEIPT_MARK + blanket[_MARK_AT + len(_RECEIPT_MARK) :]


def closing_of(blanket: bytes, date_ms: int) -> bytes:
    return ENTRY.pack(_CLOSING, digest(blanket), date_ms)
