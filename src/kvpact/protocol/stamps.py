"""How a write is named. Every copy of it, on any node, has the same *stamp*. None is 0."""

from array import array
from collections.abc import Sequence


def first_stamp(tag: bytes) -> int:
    """The stamp of the write at position 0 of an offload. The others follow it."""
    return int.from_bytes(tag[:8]) >> 2 | 1 << 62


def stamps_from(first: int, positions: Sequence[int]) -> "array[int]":
    """`first` plus each position. They are added as two long numbers, so there is no loop."""
    firsts, offsets = array("Q", [first]) * len(positions), array("Q", positions)
    total = int.from_bytes(firsts, "little") + int.from_bytes(offsets, "little")
    return array("Q", total.to_bytes(8 * len(positions), "little"))
