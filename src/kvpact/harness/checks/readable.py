"""The rules that a stored block is found: by a reload, a lookup, a match, and a second offload.

Only a miss as `absent` is judged. Any other cause says that the node could not be asked.
"""

import numpy as np

from kvpact.harness.checks.events import Blocks, Timeline, renumber
from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.kept import SETTLE_S, kept_until_us
from kvpact.harness.history import History
from kvpact.harness.history import tables as t
from kvpact.harness.history.outcomes import NEVER_US, Array, Outcomes


def check(history: History, outcomes: Outcomes, keys: Array, findings: Findings) -> None:
    """`keys` has a number for each block, which differs between generations."""
    rules = _Rules(history, outcomes, keys, findings)
    rules.check_plain_keys()
    if outcomes.blocks["place"].any():
        rules.check_placed_keys()
        rules.check_matches()


class _Rules:
    def __init__(
        self, history: History, outcomes: Outcomes, keys: Array, findings: Findings
    ) -> None:
        self._history, self._outcomes, self._keys, self._findings = (
            history,
            outcomes,
            keys,
            findings,
        )
        self._skew_us = findings.clock_skew_us
        self._kinds, self._verdicts = outcomes.of_blocks("kind"), outcomes.blocks["verdict"]
        absent = outcomes.blocks["cause"] == history.causes.index("absent")
        self._absent = absent & (self._verdicts == t.MISS)
        # From when it was due, since a write under placed keys rests on its request's match.
        due_us = outcomes.operations["due_us"] - self._skew_us
        self._kept_until_us = kept_until_us(history, due_us)
        offloads = Blocks(outcomes, keys, self._kinds == t.OFFLOAD)
        ended = offloads["first_report_us"] < NEVER_US
        ended_us = np.where(ended, offloads["last_report_us"], NEVER_US)
        self._rivals = Timeline(offloads.key, offloads["first_submit_us"], ended_us)

    def _window_us(self, asked: Blocks) -> tuple[Array, Array]:
        return asked["first_submit_us"] - self._skew_us, asked["last_report_us"] + self._skew_us

    def _promised(self, stored: Blocks, asked: Blocks) -> Array:
        """Whether a write was reported before each was asked for, and must outlast the asking."""
        begin_us, end_us = self._window_us(asked)
        until_us = self._kept_until_us[stored.rows["operation"]]
        kept = Timeline(stored.key, stored["first_report_us"], until_us)
        promised: Array = kept.highest_before(asked.key, begin_us) >= end_us
        return promised

    def _unrivalled(self, asked: Blocks) -> Array:
        begin_us, end_us = self._window_us(asked)
        unrivalled: Array = self._rivals.highest_before(asked.key, end_us) < begin_us
        return unrivalled

    def _blocks(self, mask: Array) -> Blocks:
        return Blocks(self._outcomes, self._keys, mask)

    def check_plain_keys(self) -> None:
        stored = self._blocks((self._verdicts == t.STORED) & (self._outcomes.blocks["place"] == 0))
        reads = (self._kinds == t.RELOAD) | (self._kinds == t.LOOKUP)
        self._judge_reads(stored, self._blocks(reads & (self._verdicts > t.UNDECIDED)))

    def _judge_reads(self, stored: Blocks, asked: Blocks) -> None:
        cases = self._promised(stored, asked) & self._unrivalled(asked)
        self._findings.judge("unreadable", cases, self._absent[asked.at], asked.name)

    def check_placed_keys(self) -> None:
        places = self._outcomes.blocks["place"]
        stored = (self._verdicts == t.STORED) & (places != 0)
        reloads = (self._kinds == t.RELOAD) & (self._verdicts > t.UNDECIDED)
        self._judge_reads(self._blocks(stored), self._blocks(reloads))
        placed = renumber(self._keys, places)
        again = Blocks(self._outcomes, placed, (self._verdicts >= t.STORED) & (places != 0))
        cases = self._promised(Blocks(self._outcomes, placed, stored), again)
        self._findings.judge("rewritten", cases, again.rows["verdict"] == t.STORED, again.name)

    def _in_whole_prefix(self, mask: Array, and_next: bool = False) -> Array:
        """The blocks in the mask that follow only such, in their request's operations of a kind."""
        outcomes = self._outcomes
        lengths = (outcomes.leading(mask) + and_next) * outcomes.after_whole_parts(mask)
        inside: Array = outcomes.positions() < lengths[outcomes.blocks["operation"]]
        return inside

    def check_matches(self) -> None:
        """A match must not end before a block whose writer left its whole prefix stored."""
        positive = self._in_whole_prefix(self._verdicts >= t.STORED)
        stored = self._blocks(positive & (self._verdicts == t.STORED))
        reached = self._in_whole_prefix(self._verdicts == t.HIT, and_next=True)
        asked = self._blocks(reached & (self._kinds == t.MATCH) & (self._verdicts > t.UNDECIDED))
        cases = self._promised(stored, asked) & self._unrivalled(asked) & ~self._during_fault(asked)
        ended = cases & self._absent[asked.at]
        if ended.any() and self._history.nodes["evicted"].any():
            cases[ended] = ~self._prefix_stored_again(asked, np.flatnonzero(ended))
        self._findings.judge("unmatched", cases, ended, asked.name)

    def _during_fault(self, asked: Blocks) -> Array:
        """A match cannot tell a block whose verdict a fault is holding up from an absent one."""
        spans_s = [(f.at_s, f.until_s + SETTLE_S) for f in self._history.faults if f.for_s != 0]
        spans_us = (np.array(spans_s).reshape(-1, 2) * 1e6).clip(None, NEVER_US).astype(np.int64)
        faults = Timeline(np.zeros(len(spans_s), np.int64), *spans_us.T)
        begin_us, end_us = self._window_us(asked)
        during: Array = faults.highest_before(np.zeros_like(end_us), end_us) >= begin_us
        return during

    def _prefix_stored_again(self, asked: Blocks, ends: Array) -> Array:
        """An older part of the prefix may be evicted and stored again, in a run of another name."""
        stored = self._blocks(self._verdicts == t.STORED)
        writes = Timeline(stored.key, stored["first_submit_us"], stored["first_submit_us"])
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
