"""The nodes and replicas that each operation depends on. Only their faults can excuse it."""

from collections.abc import Iterable

import numpy as np

from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes

Span = tuple[float, float]
_OPERATION_BITS = 32


class Footprints:
    """A block whose node is not known, as under a plain key, may be on any."""

    def __init__(self, outcomes: Outcomes, keys: Array) -> None:
        """`keys` has a number for each block, which differs between generations."""
        self.outcomes, self.keys, self._requests = outcomes, keys, outcomes.requests()
        self._offloaded = outcomes.of_blocks("kind") == t.OFFLOAD
        nodes = outcomes.blocks["node"].astype(np.int64)
        self._pairs = np.unique(nodes << _OPERATION_BITS | outcomes.blocks["operation"])

    def uses(self, node: int) -> Array:
        """For each operation, whether one of its keys is of that node."""
        using = np.zeros(len(self._requests), bool)
        for number in (node, t.NO_NODE):
            first, last = np.searchsorted(
                self._pairs, np.array([number, number + 1]) << _OPERATION_BITS
            )
            using[self._pairs[first:last] & (1 << _OPERATION_BITS) - 1] = True
        return using

    def request_uses(self, node: int) -> Array:
        """The same for any operation of its request, and so for the whole of its chain."""
        using: Array = np.bincount(self._requests, self.uses(node))[self._requests] > 0
        return using

    def on_node(self, node: int) -> Array:
        """For each block, whether its key is of that node."""
        return np.isin(self.outcomes.blocks["node"], (node, t.NO_NODE))

    def or_after(self, blocks: Array) -> Array:
        """For each block, whether it or an earlier one of its request's chain is in the mask."""
        outcomes = self.outcomes
        requests = self._requests[outcomes.blocks["operation"]]
        positions = outcomes.of_blocks("position") + outcomes.positions()
        firsts = np.full(len(self._requests), np.inf)
        np.minimum.at(firsts, requests[blocks], positions[blocks])
        after: Array = positions >= firsts[requests]
        return after

    def offloaded_before(self, offloads: Array) -> Array:
        """For each block, whether all ranks had offloaded its key, as a block in the mask, when its
        operation ended. So the offload that follows a miss does not count for that miss."""
        outcomes, chosen = self.outcomes, offloads & self._offloaded
        first_us = np.full(self.keys.max() + 1, NEVER_US)
        np.minimum.at(first_us, self.keys[chosen], outcomes.of_blocks("last_submit_us", chosen))
        before: Array = first_us[self.keys] < outcomes.of_blocks("last_report_us")
        return before

    def shares_with(self, replica: int | None, span: Span) -> Array:
        """For each block, whether that replica, or any, was offloading its key then."""
        operations = self.outcomes.operations
        ended = operations["first_report_us"] < NEVER_US
        end_us = np.where(ended, operations["last_report_us"], NEVER_US)
        rivals = overlaps([span], operations["first_submit_us"], end_us)
        if replica is not None:
            rivals &= operations["replica"] == replica
        own = self._offloaded & rivals[self.outcomes.blocks["operation"]]
        return np.isin(self.keys, self.keys[own])


def overlaps(spans_s: Iterable[Span], begin_us: Array, end_us: Array) -> Array:
    """For each stretch of time, whether one of the spans meets it."""
    spans_us = (np.array(sorted(spans_s)).reshape(-1, 2) * 1e6).clip(-NEVER_US, NEVER_US)
    latest_end_us = np.append(-np.inf, np.maximum.accumulate(spans_us[:, 1]))
    met: Array = latest_end_us[np.searchsorted(spans_us[:, 0], end_us, "right")] >= begin_us
    return met
