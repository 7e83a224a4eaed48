"""The rules that a stored block is found: by a reload, a lookup, a match, and a second offload.

Only a miss as `absent` is judged. Any other cause says that the node could not be asked.
"""

import functools
from collections import defaultdict
from typing import Literal

import numpy as np

from kvpact.harness.checks.events import NONE_US, Blocks, Timeline, renumber
from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.footprints import Footprints, Span, overlaps
from kvpact.harness.checks.held import DISK_BACK_S, Writes, held_until_us, may_have_lost_any
from kvpact.harness.checks.lifetimes import retained_until_us, unexpired_until_us
from kvpact.harness.checks.losses import (
    SETTLE_S,
    losses,
    losses_of_exact_keys,
    lost_in,
    memory_losses,
)
from kvpact.harness.checks.moves import Move, absences
from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import NEVER_US, Array


def check(history: History, reach: Footprints, findings: Findings) -> Array:
    """Returns for each operation whether it is a match that missed a block which the store was
    bound to hold, for whatever reason."""
    outcomes, rules = reach.outcomes, _Rules(history, reach, findings)
    rules.check_reads()
    rules.check_written_once()
    if not outcomes.blocks["place"].any():
        return np.zeros(len(outcomes.operations), bool)
    return rules.check_matches()


def needs_no_disk(history: History, reach: Footprints, findings: Findings) -> Array:
    """For each block, whether it is read by an exact key whose write had to be in memory."""
    return _Rules(history, reach, findings, on_disk=False).owed_exactly()


class _Rules:
    def __init__(
        self, history: History, reach: Footprints, findings: Findings, on_disk: bool = True
    ) -> None:
        self._on_disk = on_disk
        outcomes, keys = reach.outcomes, reach.keys
        self._history, self._outcomes, self._keys = history, outcomes, keys
        self._reach, self._findings = reach, findings
        self._skew_us = findings.clock_skew_us
        self._kinds, self._verdicts = outcomes.of_blocks("kind"), outcomes.blocks["verdict"]
        self._reads = np.isin(self._kinds, (t.RELOAD, t.LOOKUP)) & (self._verdicts > t.UNDECIDED)
        absent = outcomes.blocks["cause"] == history.causes.index("absent")
        self._absent = absent & (self._verdicts == t.MISS)
        self._ever_on = functools.cache(reach.ever_on)
        offloads = self._offloads = Blocks(outcomes, keys, self._kinds == t.OFFLOAD)
        ended = offloads["first_report_us"] < NEVER_US
        self._ended_us = np.where(ended, offloads["last_report_us"], NEVER_US)
        self._rivals = Timeline(offloads.key, offloads["first_submit_us"], self._ended_us)

    def _window_us(self, asked: Blocks) -> tuple[Array, Array]:
        return asked["first_submit_us"] - self._skew_us, asked["last_report_us"] + self._skew_us

    def _promised(
        self,
        stored: Blocks,
        asked: Blocks,
        needs: Literal["its node", "any node", "its prefix"],
        exact: bool = False,
    ) -> Array:
        """Whether a write was reported before each was asked for, and must outlast the asking."""
        history, reach, everywhere = self._history, self._reach, np.ones(len(self._keys), bool)

        def of_stored(blocks: Array) -> Array:
            chosen: Array = (reach.or_after(blocks) if needs == "its prefix" else blocks)[stored.at]
            return chosen

        def holds(node: int) -> Array:
            return everywhere if needs == "any node" else self._ever_on(node)

        rests_on = functools.cache(lambda node: of_stored(holds(node)))
        # From when it was due, since a write under placed keys rests on its request's match.
        due_us = stored["due_us"] - self._skew_us
        writes = Writes(due_us, stored["last_report_us"] + self._skew_us, stored["replica"])
        on_disk = self._on_disk and needs != "any node"  # a copy may be too young to be there
        until_us = held_until_us(history, writes, rests_on, on_disk)
        if history.plan.retain_s and needs != "any node":  # a copy is not retained
            kept_us = retained_until_us(history, self._outcomes, needs == "its prefix")[stored.at]
            for death in memory_losses(history):
                struck = rests_on(death.index) & (due_us <= (death.until_s + SETTLE_S) * 1e6)
                kept_us[struck] = kept_us[struck].clip(None, round(death.at_s * 1e6))
            until_us = np.maximum(until_us * (stored.rows["verdict"] == t.STORED), kept_us)
        until_us = np.minimum(until_us, unexpired_until_us(history, self._outcomes)[stored.at])
        for loss in (losses_of_exact_keys if exact else losses)(history):
            if needs == "any node":  # a copy may be younger than the backup
                loss = loss._replace(saved_s=None)
            lost = of_stored(lost_in(history, reach, loss, holds)) & (due_us <= loss.end_s * 1e6)
            until_us[lost] = until_us[lost].clip(None, round(loss.begin_s * 1e6))

        reported_us = stored["first_report_us"]

        def kept_until_us(among: Array | slice, of: Array | slice) -> Array:
            kept = Timeline(stored.key[among], reported_us[among], until_us[among])
            return kept.highest_before(asked.key[of], begin_us[of])

        begin_us, end_us = self._window_us(asked)
        promised: Array = kept_until_us(slice(None), slice(None)) >= end_us
        unread_disks = [
            (Move(death.index, death.at_s, death.until_s + DISK_BACK_S), death.at_s)
            for death in memory_losses(history)
            if on_disk and history.plan.disks_take_all
        ]
        for away, took_writes_s in [*absences(history), *unread_disks]:
            out_of_reach = rests_on(away.node) & (due_us <= took_writes_s * 1e6)
            meanwhile = promised & overlaps([(away.begin_s, away.end_s)], begin_us, end_us)
            promised[meanwhile] = kept_until_us(out_of_reach, meanwhile) == NONE_US
        return promised

    def _unrivalled(self, asked: Blocks, among: Array) -> Array:
        """A miss is followed by its own request's offload of the block, which a quick rank submits
        before a slow one has reported the miss. That is no rival, and would hide the miss. It is
        told from real rivals one by one, so only `among` the blocks where that matters."""
        begin_us, end_us = self._window_us(asked)
        unrivalled: Array = self._rivals.highest_before(asked.key, end_us) < begin_us
        doubts = np.flatnonzero(~unrivalled & among)
        offloads, requests = self._offloads, self._outcomes.requests()
        near = np.flatnonzero(np.isin(offloads.key, asked.key[doubts]))
        near = near[np.argsort(offloads.key[near])]
        keys, rows = offloads.key[near], offloads.rows["operation"][near]
        began_us, ended_us = (
            self._outcomes.operations["first_submit_us"][rows],
            self._ended_us[near],
        )
        for doubt in doubts.tolist():
            same = slice(*np.searchsorted(keys, [asked.key[doubt], asked.key[doubt] + 1]))
            others = requests[rows[same]] != requests[asked.rows["operation"][doubt]]
            meet = (began_us[same] < end_us[doubt]) & (ended_us[same] >= begin_us[doubt])
            unrivalled[doubt] = not (others & meet).any()
        return unrivalled

    def _blocks(self, mask: Array) -> Blocks:
        return Blocks(self._outcomes, self._keys, mask)

    def _under(self, keys: Array, mask: Array) -> Blocks:
        return Blocks(self._outcomes, keys, mask)

    def check_reads(self) -> None:
        """An exact key needs the write that it names, and no rival can hide that one. Any other
        key needs some write of its block."""
        outcomes = self._outcomes
        self._findings.judge("unreadable", self.owed_exactly(), self._absent, outcomes.block_name)
        if (inexact := self._reads & (outcomes.blocks["asked"] == t.NO_STAMP)).any():
            asked, cases = self._owed(self._keys, inexact, exact=False)
            cases &= self._unrivalled(asked, among=cases & self._absent[asked.at])
            self._findings.judge("unreadable", cases, self._absent[asked.at], asked.name)

    def owed_exactly(self) -> Array:
        """For each block, whether it is read by an exact key whose write the store must have."""
        blocks = self._outcomes.blocks
        exact, owed = blocks["asked"] != t.NO_STAMP, np.zeros(len(blocks), bool)
        if (self._reads & exact).any():
            names = renumber(self._keys, np.where(exact, blocks["asked"], blocks["named"]))
            asked, cases = self._owed(names, self._reads & exact, exact=True)
            owed[asked.at] = cases
        return owed

    def _owed(self, names: Array, reads: Array, exact: bool) -> tuple[Blocks, Array]:
        """A read at the very place that was written needs only that write's nodes. One at another
        place, such as that of a copy, may need any."""
        stored, asked = self._verdicts == t.STORED, self._under(names, reads)
        cases = self._promised(self._under(names, stored), asked, "any node", exact)
        placed = renumber(names, self._outcomes.blocks["place"])
        own = (
            self._under(placed, stored | self._outcomes.blocks["retained"]),
            self._under(placed, reads),
        )
        cases |= self._promised(*own, "its node", exact)
        return asked, cases

    def check_written_once(self) -> None:
        """Until 0.7 a plain key could be replaced. Its writes had no exact keys then."""
        blocks = self._outcomes.blocks
        once = (blocks["place"] != 0) | (blocks["named"] != t.NO_STAMP)
        once &= self._kinds == t.OFFLOAD
        placed = renumber(self._keys, blocks["place"])
        stored = self._under(placed, once & (self._verdicts == t.STORED))
        again = self._under(placed, once & (self._verdicts >= t.STORED))
        cases = self._promised(stored, again, "its node")
        self._findings.judge("rewritten", cases, again.rows["verdict"] == t.STORED, again.name)

    def _in_whole_prefix(self, mask: Array, and_next: bool = False) -> Array:
        """The blocks of each request's chain up to its first one outside the mask, counted through
        all its operations of one kind. `and_next` includes that first one."""
        outcomes = self._outcomes
        lengths = (outcomes.leading(mask) + and_next) * outcomes.after_whole_parts(mask)
        inside: Array = outcomes.positions() < lengths[outcomes.blocks["operation"]]
        return inside

    def check_matches(self) -> Array:
        """A match must not end before a block whose writer left its whole prefix stored."""
        positive = self._in_whole_prefix(self._verdicts >= t.STORED)
        stored = self._blocks(
            positive & ((self._verdicts == t.STORED) | self._outcomes.blocks["retained"])
        )
        reached = self._in_whole_prefix(self._verdicts == t.HIT, and_next=True)
        asked = self._blocks(reached & (self._kinds == t.MATCH) & (self._verdicts > t.UNDECIDED))
        owed = self._promised(stored, asked, "its prefix")
        missed = asked.rows["verdict"] != t.HIT
        owed &= self._unrivalled(asked, among=owed & missed)
        if (ends := np.flatnonzero(owed & missed)).size and may_have_lost_any(self._history):
            owed[ends] = ~self._prefix_stored_again(asked, ends)
        cases = owed & ~self._during_fault(asked)
        self._findings.judge("unmatched", cases, self._absent[asked.at], asked.name)
        return self._outcomes.count(asked.at[owed & missed]) > 0

    def _during_fault(self, asked: Blocks) -> Array:
        """A match cannot tell a block whose verdict a fault is holding up from an absent one. Such
        a fault is on the block's node, or in a replica that wrote the block."""
        spans: dict[tuple[str, int], list[Span]] = defaultdict(list)
        for fault in self._history.faults:
            harmless = fault.is_orderly or fault.only_concerns_map or fault.target == "disk"
            if fault.for_s != 0 and not harmless:
                group = "node" if fault.target == "node" else "replica"
                spans[group, fault.index].append((fault.at_s, fault.until_s + SETTLE_S))
        during = np.zeros(len(asked.at), bool)
        for (group, index), own in spans.items():
            held = overlaps(own, *self._window_us(asked))
            if group == "node":
                held &= self._reach.offloaded_before(self._ever_on(index))[asked.at]
            else:
                own_blocks = self._outcomes.of_blocks("replica") == index
                held &= self._reach.offloaded_before(own_blocks)[asked.at]
            during |= held
        return during

    def _prefix_stored_again(self, asked: Blocks, ends: Array) -> Array:
        """An older part of the prefix may be lost and stored again, in a run of another name."""
        stored = self._blocks(self._verdicts == t.STORED)
        writes = Timeline(stored.key, stored["last_submit_us"], stored["first_submit_us"])
        requests, end_us = (
            self._outcomes.requests()[asked.rows["operation"]],
            asked["last_report_us"],
        )
        again = []
        for end in ends.tolist():
            chain = asked.key[np.searchsorted(requests, requests[end]) : end + 1]
            written_us = writes.highest_before(chain, np.full(len(chain), end_us[end]))
            again.append(written_us[:-1].max(initial=-NEVER_US) > written_us[-1])
        return np.array(again)
