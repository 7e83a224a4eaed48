"""How a write is named, and how its name shows that it is a copy of a block that is read a lot.

A withdrawal cannot tell where such copies are, so it has every node *purge* its blocks: drop their
copies at any place. A node takes a copy only with its present *pass*, which a walk hands out and
which each purge and restart changes. So a copy that was on its way is refused. For PURGE_S it then
hands out none, so that no node refills it which has yet to hear. `executor/transfer/verdicts.py`
sees to it that all hear within that time.
"""

from array import array
from collections.abc import Sequence

from kvpact.identity import ID_BYTES

EVERY_BLOCK = bytes(ID_BYTES)  # as the one id that a purge names
PASSES = 1 << 23  # a pass is below this, and 0 stands for none
_PASS_BYTES = 3
_COPY_MARK = b"a copy"


def copy_tag(tag: bytes, copy_pass: int) -> bytes:
    """In place of an offload's tag, if it makes copies."""
    return copy_pass.to_bytes(_PASS_BYTES) + tag[_PASS_BYTES : -len(_COPY_MARK)] + _COPY_MARK


def pass_of(tag: bytes) -> int:
    return int.from_bytes(tag[:_PASS_BYTES]) if tag.endswith(_COPY_MARK) else 0


def first_stamp(tag: bytes) -> int:
    """The stamp that names the write at position 0 of an offload. The others follow it.
    A copy's has its highest bit set, and then the pass, into which no position carries."""
    number = int.from_bytes(tag[:8])
    return (number | 1 << 63) & ~(1 << 39) if pass_of(tag) else number >> 2 | 1 << 62


def stamps_from(first: int, positions: Sequence[int]) -> "array[int]":
    """`first` plus each position. They are added as two long numbers, so there is no loop."""
    firsts, offsets = array("Q", [first]) * len(positions), array("Q", positions)
    total = int.from_bytes(firsts, "little") + int.from_bytes(offsets, "little")
    return array("Q", total.to_bytes(8 * len(positions), "little"))


def is_copy(stamp: int) -> bool:
    return stamp >= 1 << 63
