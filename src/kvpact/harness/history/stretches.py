"""Outcomes with a row for each stretch of blocks, which makes a fleet's small enough to check.

A stretch is a range of keys that every operation, of any replica, has whole or not at all, with one
verdict and one place, and with writes and stamps that rise along it. No rule can tell its blocks
apart, so its first block stands for all. Only all machines' histories together say where stretches
end. So a machine saves each column as runs of equal values, which loses nothing.
"""

from itertools import pairwise

import numpy as np

from kvpact.harness.history import tables as t
from kvpact.harness.history.file import Columns, History
from kvpact.harness.history.outcomes import (
    BLOCK,
    NO_WRITE,
    OPERATION,
    Array,
    Outcomes,
    concatenate,
    count_up,
)
from kvpact.harness.history.places import nodes_of

_LEVEL = ("verdict", "cause", "retained", "home", "place")
# These rise with the key, unless they have the value that means none.
_RISING = {"write": NO_WRITE, "asked": t.NO_STAMP, "named": t.NO_STAMP}
_ABOVE_KEYS = 1 << 52  # so that an offset from a key is never 0, which stands for none
_TIMES = ("due_us", "first_submit_us", "last_submit_us", "first_report_us", "last_report_us")
_COUNTING = ("op", "request", "due_us")
# The digest is only for comparing ranks.
_SAVED = [name for name in OPERATION.names or () if name not in ("start", "keys_digest")]


def to_columns(outcomes: Outcomes) -> Columns:
    """Of outcomes that have a row for each block."""
    operations, blocks = outcomes.operations, outcomes.blocks
    columns = {name: operations[name] for name in _SAVED}
    columns |= {later: operations[later] - operations[first] for first, later in pairwise(_TIMES)}
    columns |= {name: np.diff(operations[name], prepend=0) for name in _COUNTING}
    values = {name: blocks[name].astype(np.int64) for name in _LEVEL}
    values["place"] *= blocks["home"] < 0  # otherwise it is a digest of the home
    values["key"] = blocks["key"] - blocks["position"]
    for name, none in _RISING.items():
        values[name] = (blocks[name] - blocks["key"] + _ABOVE_KEYS) * (blocks[name] != none)
    for name, column in values.items():
        firsts = np.flatnonzero(np.diff(column, prepend=column[:1] - 1))
        columns[name], columns[f"{name}_count"] = column[firsts], _lengths(firsts, len(blocks))
    return columns


def with_shrunk(history: History, outcomes: Outcomes) -> Outcomes:
    """Those outcomes, and those of the replicas that their machines have joined."""
    if not history.joined:
        return outcomes
    parts = [_Part(columns) for columns in (*history.joined, to_columns(outcomes))]
    cuts = _cuts([part.rows() for part in parts])
    whole = concatenate([Outcomes(part.operations, part.rows(cuts)) for part in parts])
    blocks = whole.blocks
    placed = blocks["home"] >= 0
    blocks["place"][placed] = -1 - np.unique(blocks["home"][placed], return_inverse=True)[1]
    times_us = whole.of_blocks("due_us"), whole.of_blocks("last_submit_us")
    blocks["node"] = nodes_of(blocks["home"], *times_us, history.owners)
    return whole


def _cuts(parts: list[t.Rows]) -> Array:
    """The keys at which a stretch begins or ends."""

    def column(name: str) -> Array:
        return np.concatenate([rows[name] for rows in parts])

    keys, counts = column("key"), column("count")
    cuts = [keys, keys + counts]
    for names in ("write",), ("asked", "named"):
        numbers = np.concatenate([column(name) for name in names])
        given = np.flatnonzero(numbers != _RISING[names[0]])
        at = given % max(1, len(keys))
        at = at[_on_two_keys(numbers[given], keys[at], counts[at])]
        cuts.append(np.repeat(keys[at], counts[at]) + count_up(counts[at]))
    return np.unique(np.concatenate(cuts))


def _on_two_keys(numbers: Array, keys: Array, counts: Array) -> Array:
    """The rows among which one write or stamp appears under different keys. That is a bug, which
    only a check of each block is sure to show."""
    order = np.argsort(numbers)
    firsts, offsets = numbers[order], (numbers - keys)[order]
    overlaps = firsts[1:] < np.maximum.accumulate(firsts + counts[order])[:-1]
    groups = np.cumsum(np.append(True, ~overlaps))[: len(order)]
    found: Array = order[np.isin(groups, groups[1:][overlaps & (np.diff(offsets) != 0)])]
    return found


def _lengths(firsts: Array, total: int) -> Array:
    return np.diff(firsts, append=total)


def _firsts(lengths: Array) -> Array:
    firsts: Array = np.cumsum(lengths) - lengths
    return firsts


class _Part:
    """What one machine saved. Its blocks are numbered through all its operations."""

    def __init__(self, columns: Columns) -> None:
        self._columns = columns
        operations = self.operations = np.zeros(len(columns["op"]), OPERATION)
        for name in _SAVED:
            operations[name] = np.cumsum(columns[name]) if name in _COUNTING else columns[name]
        for first, later in pairwise(_TIMES):
            operations[later] += operations[first]
        self._starts, self._total = _firsts(operations["size"]), operations["size"].sum()
        self._runs = {n: _firsts(columns[f"{n}_count"]) for n in ("key", *_LEVEL, *_RISING)}

    def rows(self, cuts: Array | None = None) -> t.Rows:
        """A new one begins with any operation or run, and at each of those keys."""
        firsts = np.unique(np.concatenate([self._starts, *self._runs.values()]))
        rows = self._rows_from(firsts := firsts[firsts < self._total])
        if cuts is None:
            return rows
        begins = np.searchsorted(cuts, rows["key"])
        pieces = np.searchsorted(cuts, rows["key"] + rows["count"]) - begins
        keys = cuts[np.repeat(begins, pieces) + count_up(pieces)]
        return self._rows_from(np.repeat(firsts - rows["key"], pieces) + keys)

    def _rows_from(self, firsts: Array) -> t.Rows:
        rows = np.zeros(len(firsts), BLOCK)
        rows["operation"] = np.searchsorted(self._starts, firsts, "right") - 1
        rows["position"] = firsts - self._starts[rows["operation"]]
        rows["count"] = _lengths(firsts, self._total)
        for name, runs in self._runs.items():
            rows[name] = self._columns[name][np.searchsorted(runs, firsts, "right") - 1]
        rows["key"] += rows["position"]
        for name, none in _RISING.items():
            rows[name] = np.where(rows[name], rows[name] - _ABOVE_KEYS + rows["key"], none)
        return rows
