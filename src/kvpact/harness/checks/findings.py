"""The rules that a history is held to, and the tally of what each one found."""

from collections.abc import Callable

import msgspec
import numpy as np

from kvpact.harness.history.file import Judged
from kvpact.harness.history.outcomes import Array

EXAMPLES_A_RULE = 3
PROMISES = {
    1: "One write",
    2: "Saved means readable",
    3: "One outcome",
    4: "No waiting",
    5: "No old weights",
    6: "Recovery",
    7: "Work succeeds",
    8: "Tenants are apart",
    9: "Expired means gone",
}
RULES = {
    "damaged": (1, "a hit has wrong bytes"),
    "mixed": (1, "a hit's slices come from different writes"),
    "unstored": (1, "a hit is of a write that was not agreed stored"),
    "other_write": (1, "an exact key gave another write than the one that it names"),
    "misnamed": (
        1,
        "an exact key names no stored write of its block, or not the one that was read",
    ),
    "unnamed": (1, "a stored block or a hit has no exact key, or another block has one"),
    "rewritten": (1, "a key was written a second time, though its first write was there"),
    "slot_touched": (1, "a slot changed after it was handed back"),
    "unreadable": (2, "a stored block is absent, though it was neither lost nor old enough to go"),
    "unmatched": (2, "a match ended before a stored block of its chain"),
    "one_copy": (2, "a block with two copies missed, though at most one rack had just been lost"),
    "disagreement": (3, "ranks reported different verdicts"),
    "other_keys": (
        3,
        "ranks got different exact or placed keys, or retentions, from one operation",
    ),
    "unanimity": (3, "a verdict is positive although a rank did not submit the block"),
    "lost": (3, "an accepted operation got no completion"),
    "undecided": (3, "an operation is undecided on one machine, or although its majority lived"),
    "late": (3, "a completion came over 2 s after a fault"),
    "frozen": (3, "a frozen executor was not ended within 2 s"),
    "crashed": (3, "a process ended that no fault was aimed at"),
    "blocked": (4, "a submit or poll held the scheduler up"),
    "growth": (4, "memory or descriptors grew"),
    "old_bytes": (5, "a hit has the bytes of another generation"),
    "old_report": (5, "a rank reported a hit from a generation that it had left"),
    "retired": (5, "a block was served or stored after its generation had been retired"),
    "erased": (8, "a write was served after its tenant had been erased"),
    "expired": (9, "a write was served after its `expire_s`"),
    "outlasted": (9, "an offload ended as `outlasts`, though all writes have the same `expire_s`"),
    "straddle": (5, "a verdict is positive although ranks named different generations"),
    "replica_stuck": (6, "a replica did not store again within 10 s of the healing"),
    "node_unused": (6, "a node got no write within 10 s of its healing"),
    "storm": (6, "a recovering node was sent over 1.1 times its usual load"),
    "scattered": (6, "runs span racks, so a lost rack would cost more than its own share"),
    "rack_needed": (6, "new chains still went to a rack 2 s after it was lost"),
    "failed": (7, "an operation was refused, shed or failed with no fault or overload of its own"),
    "taken_for_sick": (7, "a node was taken for sick with no fault on it or on the way to it"),
}


class Tally(msgspec.Struct):
    promise: int
    meaning: str
    checked: int = 0
    violations: int = 0
    examples: list[str] = []


class Findings:
    def __init__(self, clock_skew_ms: float) -> None:
        self.clock_skew_us = round(clock_skew_ms * 1000)
        self.rules = {rule: Tally(*description) for rule, description in RULES.items()}

    @property
    def violations(self) -> int:
        return sum(tally.violations for tally in self.rules.values())

    def judge(self, rule: str, cases: Array, bad: Array, describe: Callable[[int], str]) -> None:
        """`cases` marks what the rule applies to, and `bad` what would break it."""
        tally, broken = self.rules[rule], np.flatnonzero(cases & bad)
        tally.checked += int(np.count_nonzero(cases))
        tally.violations += len(broken)
        room = EXAMPLES_A_RULE - len(tally.examples)
        tally.examples += [describe(int(case)) for case in broken[:room]]

    def judge_one(self, rule: str, bad: bool, description: str) -> None:
        self.judge(rule, np.array([True]), np.array([bad]), lambda _: description)

    def judged(self) -> list[Judged]:
        rules = self.rules.items()
        return [Judged(rule, x.checked, x.violations, x.examples) for rule, x in rules if x.checked]

    def add(self, judged: list[Judged]) -> None:
        for rule, checked, violations, examples in judged:
            tally = self.rules[rule]
            tally.checked += checked
            tally.violations += violations
            tally.examples = [*tally.examples, *examples][:EXAMPLES_A_RULE]

    def lines(self) -> list[str]:
        lines = []
        for number, title in PROMISES.items():
            tallies = [tally for tally in self.rules.values() if tally.promise == number]
            checked = sum(tally.checked for tally in tallies)
            state = "kept" if checked else "not exercised"
            if any(tally.violations for tally in tallies):
                state = "BROKEN"
            lines.append(f"promise {number}  {title:21} {state:14} {checked:>12,} checks")
            for tally in tallies:
                if tally.violations:
                    lines.append(f"    {tally.violations:,} times: {tally.meaning}")
                    lines += [f"        {example}" for example in tally.examples]
        return lines
