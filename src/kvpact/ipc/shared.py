"""The memory that all ranks of one executor hold. It has what a successor needs, and outlives any
of those processes. Only the current executor writes it."""

import mmap

from kvpact.ipc.ring import Cell
from kvpact.ipc.writes import WRITES_BYTES

# Words of 8 bytes.
OWES_VERDICTS = 0  # 0 if the nodes are owed none, or else the ms that the last rank's exit may wait
JOINED_NS = 1  # when an executor last joined an epoch, or 0. The latest has the verdicts that count
CLOSED_RANKS = 2  # a bit for each rank that has been closed since then. It matters only to the logs
NAME = 3  # by which the nodes know that a link replaces a predecessor's

OFFLOADS_BYTES = 32 << 20
# Each has room for two of the longest logs that executors can send each other.
_OUTCOMES_BYTES = _AGREEMENT_BYTES = 128 << 20
_WRITES_BYTES = -(-WRITES_BYTES // mmap.PAGESIZE) * mmap.PAGESIZE
_PARTS = (4 << 10, 512 << 10, OFFLOADS_BYTES, _OUTCOMES_BYTES, _AGREEMENT_BYTES, _WRITES_BYTES)
SHARED_BYTES = sum(_PARTS)  # of which only the pages in use take memory


class Shared:
    def __init__(self, memory: memoryview) -> None:
        """`memory` has SHARED_BYTES. It is all zeroes, or as an executor left it."""
        parts = []
        for size in _PARTS:
            parts.append(memory[:size])
            memory = memory[size:]
        words, config, offloads, outcomes, agreement, writes = parts
        self.words = words.cast("Q")
        self.config = Cell(config)  # of one of its ranks, for a courier
        self.offloads = offloads  # a `Table` of those whose nodes lack the verdict
        self.outcomes = outcomes  # see `outcomes.py`
        self.agreement = agreement  # a `Table` of the member's log and promises
        self.writes = writes  # see `writes.py`
