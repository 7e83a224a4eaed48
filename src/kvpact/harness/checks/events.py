"""The arrays that the rules about blocks search."""

import numpy as np

from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes

_TIME_BITS = 38
NONE_US = -NEVER_US


class Timeline:
    """Events of many keys. Tells the highest value among a key's events before a given time."""

    def __init__(self, keys: Array, times_us: Array, values_us: Array) -> None:
        marks = _mark(keys, times_us)
        order = np.argsort(marks)
        self._marks = marks[order]
        self._highest = np.append(-1, np.maximum.accumulate(_mark(keys, values_us)[order]))

    def highest_before(self, keys: Array, times_us: Array) -> Array:
        found = self._highest[np.searchsorted(self._marks, _mark(keys, times_us))]
        values_us = (found & (1 << _TIME_BITS) - 1) - NEVER_US
        return np.where(found >> _TIME_BITS == keys, values_us, NONE_US)


def _mark(keys: Array, times_us: Array) -> Array:
    """Numbers that sort by key, then by time."""
    marks: Array = keys << _TIME_BITS | times_us + NEVER_US
    return marks


class Blocks:
    """Some of the run's blocks. `self[column]` is their operations' column."""

    def __init__(self, outcomes: Outcomes, keys: Array, mask: Array) -> None:
        self._ledger, self.at = outcomes, np.flatnonzero(mask)
        self.key, self.rows = keys[self.at], outcomes.blocks[self.at]

    def __getitem__(self, column: str) -> Array:
        return self._ledger.of_blocks(column, self.at)

    def name(self, nth: int) -> str:
        return self._ledger.block_name(int(self.at[nth]))


def renumber(first: Array, second: Array) -> Array:
    """A number from 0 for each different pair."""
    numbers = np.unique(first, return_inverse=True)[1]
    if not second.any():
        return numbers
    return np.unique(
        numbers << 31 | np.unique(second, return_inverse=True)[1], return_inverse=True
    )[1]
