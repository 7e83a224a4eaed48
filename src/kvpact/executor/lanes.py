"""The batches for one node in one direction: their queue, their window, and how fast they move."""

from heapq import heappop, heappush
from itertools import count
from math import inf

from kvpact.backends.base import Batch

WINDOW_BATCHES = 2
BATCH_S = 0.1  # what is in flight cannot be overtaken or taken back, so a slow lane gets less
SMALLEST_BATCH_BYTES = 1 << 20
FIRST_BATCH_BYTES = 4 << 20
UNMEASURED_RATE = 1e9
RATE_MEMORY = 0.8  # the weight that earlier batches keep when another ends; less if it took long


class Lane:
    def __init__(self, writes: bool, slice_bytes: int, most_blocks: int) -> None:
        self.writes = writes
        self.queued: dict[Batch, None] = {}  # of any size; see `take`
        self.flying: dict[Batch, int] = {}  # oldest first, with the slices that each moves
        self.flying_slices = 0  # their sum
        self.unwanted: dict[Batch, float] = {}  # cancelled but still in their slots; until when
        self.batch_blocks = min(FIRST_BATCH_BYTES // slice_bytes, most_blocks) or 1
        self.rate = 0.0  # bytes a second while it is busy
        self.measured_s = -inf

        # These mean something only while a batch flies.
        self.moved_s = 0.0  # when it last made progress
        self.progress: int | None = None  # the backend's count then; read once the lane is quiet
        self.busy_from_s = 0.0  # when the oldest batch with slices came to the front
        self.timed: tuple[float, int] | None = None  # the time and count when it began to lag

        self._turns: list[
            tuple[float, int, Batch]
        ] = []  # a heap; it may outlast their stay in `queued`
        self._arrivals = count()
        self._slice_bytes = slice_bytes
        self._most_blocks = most_blocks
        self._moved_bytes = self._busy_s = 0.0  # decaying sums

    def add(self, batch: Batch) -> None:
        """Offloads go in order. Reloads go by when each would end if it had the lane to itself, so
        a short one passes a long one, equal ones end one after another, and none waits for ever."""
        if not self.queued:
            self._turns.clear()
        size = 0 if self.writes else len(batch.positions) * self._slice_bytes
        due_s = batch.queued_s + size / max(self.rate or UNMEASURED_RATE, SMALLEST_BATCH_BYTES)
        heappush(self._turns, (due_s, next(self._arrivals), batch))
        self.queued[batch] = None

    def take(self) -> Batch:
        """The next batch to send, cut from the queue's first if that is too large."""
        while (batch := self._turns[0][2]) not in self.queued:
            heappop(self._turns)
        size = self.batch_blocks
        if len(batch.positions) <= size:
            del self.queued[heappop(self._turns)[2]]
            return batch
        head = Batch(batch.task, batch.node, batch.step, batch.positions[:size], 0, batch.queued_s)
        batch.positions = batch.positions[size:]
        batch.task.batches[head] = None
        return head

    def sent(self, batch: Batch, slices: int, now: float) -> None:
        if not self.flying:
            self.moved_s, self.progress, self.timed = now, None, None
        if not self.flying_slices:
            self.busy_from_s = now
        self.flying[batch] = slices
        self.flying_slices += slices

    def overdue(self, now: float) -> bool:
        """Whether closing the link would free overdue slots, and cost nothing else."""
        if not self.unwanted or now < min(self.unwanted.values()):
            return False
        return all(b in self.unwanted or b not in b.task.batches for b in self.flying)

    def lost(self, batch: Batch) -> None:
        self.flying_slices -= self.flying.pop(batch)
        self.unwanted.pop(batch, None)
        self.progress = self.timed = None

    def finished(self, batch: Batch, moved_slices: int, now: float) -> None:
        self.flying_slices -= self.flying.pop(batch)
        self.unwanted.pop(batch, None)
        self.moved_s, self.progress = now, None
        if moved_slices:
            took_s, self.busy_from_s = now - self.busy_from_s, now
            weight = RATE_MEMORY * BATCH_S / (BATCH_S + took_s)
            self._moved_bytes = self._moved_bytes * weight + moved_slices * self._slice_bytes
            self._busy_s = self._busy_s * weight + took_s
            self.rate, self.measured_s = self._moved_bytes / max(self._busy_s, 1e-6), now
            blocks = int(max(self.rate * BATCH_S, SMALLEST_BATCH_BYTES)) // self._slice_bytes
            self.batch_blocks = min(blocks, self._most_blocks) or 1
