"""The limits on ranks, slices and keys, and sizes as people write and read them."""

import re
from array import array
from decimal import Decimal

MAX_RANKS = 64
MAX_SLICE_BYTES = 64 << 20
ENCRYPTION_BYTES = 64  # are added to each slice, as in net/native/pump.h
MAX_KEY_BYTES = 64
MIN_RANGES = 1 << 12  # of block ids, in a map in etcd
MAX_KEYS = 4096

Extent = tuple[int, int]
"""An offset and a length."""
ALL_PLAIN = array("I")
"""The stored sizes of slices of which none is coded. Nothing may change it."""

_SIZE = re.compile(r"\s*(\d[\d_]{0,24}(?:\.\d{1,12})?)\s*(?:([kmgt])(i?))?(b?)\s*", re.I | re.A)


def parse_size(text: str) -> int:
    """Bytes in `4096`, `4GiB` or `1.5 mb`. A bare `K`, `M`, `G` or `T` is binary, as in `du`."""
    match = _SIZE.fullmatch(text)
    if match is None:
        raise ValueError(f"{text[:40]!r} is not a size; write plain bytes or a unit, as in 4GiB")
    number, prefix, binary, suffix = match.groups()
    base = 1000 if suffix and not binary else 1024
    size = Decimal(number) * base ** (" kmgt".index(prefix.lower()) if prefix else 0)
    if size < 1 or (not prefix and size % 1):
        raise ValueError(f"{text!r} is not a size: it must be a whole number of bytes, 1 or more")
    return int(size)


def format_size(count: float) -> str:
    for unit, shift in (("TiB", 40), ("GiB", 30), ("MiB", 20), ("KiB", 10)):
        if count >= (1 << shift) * 1023.95 / 1024:  # which the unit below would show as 1024.0
            return f"{count / (1 << shift):.1f} {unit}"
    return f"{count:.0f} B"
