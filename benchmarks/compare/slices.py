"""What is written into a rank's slots, and the check of what comes back.

Each offload slot holds contents of its own. A write adds a stamp at both ends that names its
replica, rank and block. Every reloaded slice has its stamps checked, and a sample is compared in
full with the slot that it was sent from.
"""

import numpy as np

from kvpact.harness.load.contents import draw_contents

from .config import Config
from .schedule import OFFLOAD

STAMP_BYTES = 8
FULL_CHECK_EVERY_SLICES = 127  # a prime, so that the sample visits every position


class Slices:
    """Span `s` of every slot lies in the `s`-th part of `memory`, as an engine keeps layers."""

    def __init__(self, config: Config, memory: memoryview, writer: int):
        slots, span_bytes = config.slots, config.slice_bytes // config.spans
        self._blocks = config.blocks
        self._base = (writer + 1) << 48
        self._spans = np.ndarray((config.spans, slots, span_bytes), "u1", memory)
        tail = (config.spans - 1) * slots * span_bytes + span_bytes - STAMP_BYTES
        self._stamps = np.ndarray((2, slots), "<u8", memory, strides=(tail, span_bytes))
        self._sources: list[int] = []  # by chain, the first slot it was sent from
        self._until_sample = 0
        self.compared = 0
        self._spans[:] = 0
        for slot in range(config.lanes[OFFLOAD] * config.blocks):
            drawn = draw_contents(config.contents, config.slice_bytes, self._base + slot)
            content = np.frombuffer(drawn, "u1")
            self._spans[:, slot] = content.reshape(config.spans, span_bytes)

    def stamp(self, blocks: range, slots: range) -> None:
        """Readies the next chain for its offload."""
        self._stamps[:, slots.start : slots.stop] = self._expected(blocks)
        self._sources.append(slots.start)

    def clear(self, slots: range) -> None:
        self._stamps[:, slots.start : slots.stop] = 0

    def count_wrong(self, blocks: range, slots: range, hits: bytes) -> int:
        found, expected = self._stamps[:, slots.start : slots.stop], self._expected(blocks)
        wrong = set()
        if found.tobytes() != expected.tobytes() * 2:
            wrong.update(np.flatnonzero((found != expected).any(axis=0)).tolist())
        for at in range(self._until_sample, len(blocks), FULL_CHECK_EVERY_SLICES):
            if hits[at] and not self._same_body(blocks[at], slots[at]):
                wrong.add(at)
        self._until_sample = (self._until_sample - len(blocks)) % FULL_CHECK_EVERY_SLICES
        return sum(hits[at] for at in wrong)

    def _expected(self, blocks: range) -> np.ndarray:
        return np.arange(self._base + blocks.start, self._base + blocks.stop, dtype="<u8")

    def _same_body(self, block: int, slot: int) -> bool:
        chain, position = divmod(block, self._blocks)
        equal = self._spans[:, slot] == self._spans[:, self._sources[chain] + position]
        self.compared += 1
        return bool(equal.reshape(-1)[STAMP_BYTES:-STAMP_BYTES].all())
