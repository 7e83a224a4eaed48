"""Slices that say which write they belong to, and the check of every byte that comes back.

A slice is a window on its rank's tape, with a stamp at the start of each 4 KiB page. The
stamp names the write, the key, the generation and the window, so writing a slice touches only
its stamps, and verifying one is a single `memcmp` against the tape.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kvpact.harness.load.contents import draw_contents

PAGE_BYTES = 4096
STAMP_WORDS = 3
WINDOWS = 61
_WINDOW_BITS = 8

Ints = NDArray[np.int64]


class Slices:
    """One rank's pool, seen as stamped slices."""

    def __init__(
        self, memory: memoryview, slots: int, slice_bytes: int, rank: int, contents: str = "random"
    ) -> None:
        self._memory, self._slice_bytes = memory, slice_bytes
        self._stamps = _stamps_in(memory, slots, slice_bytes)
        size = slice_bytes + WINDOWS * PAGE_BYTES
        self._tape = bytearray(draw_contents(contents, size, seed=rank))
        # A last page too short for a stamp keeps the tape's zeros in the stamp's place.
        for start in range(0, size, PAGE_BYTES):
            end = min(start + STAMP_WORDS * 8, size)
            self._tape[start:end] = bytes(end - start)
        tape = memoryview(self._tape)
        for slot in range(slots):
            start = slot % WINDOWS * PAGE_BYTES
            self._slot(slot)[:] = tape[start : start + slice_bytes]

    def _slot(self, slot: int) -> memoryview:
        return self._memory[slot * self._slice_bytes : (slot + 1) * self._slice_bytes]

    def stamp(
        self, slots: Sequence[int], keys: Sequence[int], first_write: int, generation: int
    ) -> None:
        """Makes these slots the slices of consecutive writes. They must never be reloaded into."""
        places = np.array(slots)
        words = np.empty((len(slots), 1, STAMP_WORDS), np.int64)
        words[:, 0, 0] = np.arange(first_write, first_write + len(slots))
        words[:, 0, 1] = keys
        words[:, 0, 2] = (generation + 1) << _WINDOW_BITS | places % WINDOWS
        self._stamps[places] = words

    def verify(self, slots: Sequence[int], keys: Sequence[int]) -> list[tuple[int, int] | None]:
        """Each slot's write and generation, or None if any byte is wrong. Clears the stamps."""
        stamps = self._stamps[np.array(slots)]
        alike = (stamps == stamps[:, :1]).all(axis=(1, 2)).tolist()
        self.clear(slots)
        found: list[tuple[int, int] | None] = []
        for slot, key, whole, stamp in zip(slots, keys, alike, stamps[:, 0].tolist(), strict=True):
            write, stamped_key, origin = stamp
            generation, window = divmod(origin, 1 << _WINDOW_BITS)
            whole = whole and stamped_key == key and generation > 0
            whole = whole and self._tape.startswith(self._slot(slot), window * PAGE_BYTES)
            found.append((write, generation - 1) if whole else None)
        return found

    def clear(self, slots: Sequence[int]) -> None:
        self._stamps[np.array(slots)] = 0

    def touched(self, slots: Sequence[int]) -> bool:
        """Whether something wrote into these slots since they were cleared."""
        return bool(self._stamps[np.array(slots)].any())


def _stamps_in(memory: memoryview, slots: int, slice_bytes: int) -> Ints:
    pages = (slice_bytes - STAMP_WORDS * 8) // PAGE_BYTES + 1
    strides = (slice_bytes, PAGE_BYTES, 8)
    return np.ndarray((slots, pages, STAMP_WORDS), np.int64, memory, strides=strides)
