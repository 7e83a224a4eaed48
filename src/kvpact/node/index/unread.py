"""The saved records of which a resumed node has not yet made segments.

A request must find its blocks among them at once. Listing every id would take 40 bytes a block of
fresh memory, and a virtual machine can need most of a second to supply that for five million. So
the node begins with *hints* of 6 bytes a block, which lead from an id to its record.
"""

import mmap
from collections.abc import Iterator
from contextlib import suppress

from kvpact.node.memory._native import hinted_records
from kvpact.node.memory.arena import Arena
from kvpact.node.memory.segment import Persistence, Saved

HINT_BYTES = 6  # for a block: a slot has four, and a third of the slots stay free


class Unread:
    def __init__(self, saved: Saved, persistence: Persistence, arena: Arena) -> None:
        """Takes the blocks' space in the arena."""
        self._records = saved.records
        self._is_unread = bytearray(b"\1") * len(saved.records)
        self._oldest = 0  # no earlier record is unread
        self._hints = mmap.mmap(-1, HINT_BYTES * saved.blocks + mmap.PAGESIZE, mmap.MAP_PRIVATE)
        with suppress(OSError):  # advice, which a kernel without huge pages declines
            self._hints.madvise(mmap.MADV_HUGEPAGE)
        persistence.list_blocks(saved, self._hints, arena)

    def take_oldest(self) -> int | None:
        if (at := self._is_unread.find(1, self._oldest)) < 0:
            return None
        self._is_unread[at], self._oldest = 0, at
        return self._records[at]

    def take_holding(self, blocks: list[bytes]) -> Iterator[int]:
        """All that hold any of these blocks, and rarely another."""
        for at in dict.fromkeys(hinted_records(self._hints, self._is_unread, blocks)):
            self._is_unread[at] = 0
            yield self._records[at]
