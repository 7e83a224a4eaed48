"""The nodes and replicas that each operation depends on. Only their faults can excuse it."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np

from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes
from kvpact.harness.history.places import Owners

Span = tuple[float, float]
OLD_MAP_S = 2.0  # for which a node may go on taking writes by a map that has been replaced
_OPERATION_BITS = 32


class Footprints:
    """A block whose node is not known, as under a plain key, may be on any."""

    def __init__(self, outcomes: Outcomes, keys: Array, owners: list[Owners]) -> None:
        """`keys` has a number for each block, which differs between generations."""
        self._owners = sorted(owners)
        self.outcomes, self.keys, self._requests = outcomes, keys, outcomes.requests()
        self._offloaded = outcomes.of_blocks("kind") == t.OFFLOAD
        self._nodes = outcomes.blocks["node"].copy()  # side by side, since each node scans them
        nodes = self._nodes.astype(np.int64)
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
        there: Array = (self._nodes == node) | (self._nodes == t.NO_NODE)
        return there

    def ever_on(self, node: int) -> Array:
        """For each block, whether its key is of that node, or a later map has made it so."""
        ever = self.on_node(node)
        if len(self._owners) > 1:
            of_block, owners = self._homes
            owned_until_s = np.full(len(owners[0]), -np.inf)
            ends_s = [table.begin_s for table in self._owners[1:]] + [np.inf]
            for nodes, end_s in zip(owners, ends_s, strict=True):
                owned_until_s[nodes == node] = end_s
            owned = np.flatnonzero((owned_until_s > -np.inf)[of_block])
            due_s = self.outcomes.of_blocks("due_us", owned) / 1e6
            ever[owned] |= owned_until_s[of_block[owned]] + OLD_MAP_S >= due_s
        return ever

    @cached_property
    def _homes(self) -> tuple[Array, list[Array]]:
        """A number for each block's home, and in each map the owner of each of those."""
        homes, of_block = np.unique(self.outcomes.blocks["home"], return_inverse=True)
        tables = (np.array(table.nodes, np.int16) for table in self._owners)
        return of_block, [nodes[homes % len(nodes)] for nodes in tables]

    @cached_property
    def _in_chain(self) -> tuple[Array, Array]:
        """Each block's request, and its position in that one's chain."""
        outcomes = self.outcomes
        requests = self._requests[outcomes.blocks["operation"]]
        return requests, outcomes.of_blocks("position") + outcomes.positions()

    def or_after(self, blocks: Array) -> Array:
        """For each block, whether it or an earlier one of its request's chain is in the mask."""
        requests, positions = self._in_chain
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

    def offloading(self, replica: int | None, span: Span) -> Array:
        """For each block, whether it is of an offload that this replica, or any, had open then."""
        operations = self.outcomes.operations
        ended = operations["first_report_us"] < NEVER_US
        end_us = np.where(ended, operations["last_report_us"], NEVER_US)
        was_open = overlaps([span], operations["first_submit_us"], end_us)
        if replica is not None:
            was_open &= operations["replica"] == replica
        own: Array = self._offloaded & was_open[self.outcomes.blocks["operation"]]
        return own


def overlaps(spans_s: Iterable[Span], begin_us: Array, end_us: Array) -> Array:
    """For each stretch of time, whether one of the spans meets it."""
    spans_us = (np.array(sorted(spans_s)).reshape(-1, 2) * 1e6).clip(-NEVER_US, NEVER_US)
    latest_end_us = np.append(-np.inf, np.maximum.accumulate(spans_us[:, 1]))
    met: Array = latest_end_us[np.searchsorted(spans_us[:, 0], end_us, "right")] >= begin_us
    return met
