"""The settings behind a namespace's `layout`, on their way to `kvpact status --identities`.

They are for people only, and decide nothing about which blocks are shared.
"""

import zlib
from collections import Counter
from collections.abc import Mapping

from msgspec import DecodeError, msgpack

from kvpact.keys.identity import digest

MAX_PACKED_BYTES = 32 << 10  # vLLM's settings take about 6 KiB
MAX_UNPACKED_BYTES = 1 << 20
MAX_FOLDS = 8


def hidden(*values: str) -> str:
    """Stands for values that are not shown. Different values almost never give the same text."""
    return f"#{digest('hidden', *values, size=4).hex()}"


def pack(parts: Mapping[str, str]) -> bytes:
    """Compress the parts. While they are too large, the largest group of settings is replaced by
    its digest. If that is not enough, the result is empty."""
    for _ in range(MAX_FOLDS if parts else 0):
        data = msgpack.encode(parts, order="sorted")
        packed = zlib.compress(data)
        if len(data) <= MAX_UNPACKED_BYTES and len(packed) <= MAX_PACKED_BYTES:
            return packed
        parts = _fold_largest_group(parts)
    return b""


def unpack(packed: bytes) -> dict[str, str]:
    """Empty if these bytes, which come from another machine, are not what `pack` makes."""
    try:
        data = zlib.decompressobj().decompress(packed, MAX_UNPACKED_BYTES)
        return msgpack.decode(data, type=dict[str, str])
    except (zlib.error, DecodeError, UnicodeDecodeError):
        return {}


def _fold_largest_group(parts: Mapping[str, str]) -> dict[str, str]:
    """If most of a group lies in an inner one, such as `model.labels`, only that is folded."""
    members, depth = list(parts), 0
    while True:
        inner = Counter[str]()
        for name in members:
            inner[_group(name, depth + 1)] += len(name) + len(parts[name])
        [(largest, size)] = inner.most_common(1)
        if depth and (size <= inner.total() / 2 or largest.count(".") < depth):
            break
        group, depth = largest, depth + 1
        members = [name for name in members if _group(name, depth) == group]
    kept = {name: value for name, value in parts.items() if _group(name, depth) != group}
    return kept | {group: hidden(*(f"{name}={parts[name]}" for name in sorted(members)))}


def _group(name: str, depth: int) -> str:
    return ".".join(name.split(".")[:depth])
