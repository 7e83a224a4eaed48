"""The rules that compare each hit with the offloads of its key, from all replicas.

The bytes of a hit say which offload they came from, and the completion of that offload says which
stamp its exact key has. So what a key names is compared with what it gave, and no time is needed.
"""

import numpy as np

from kvpact.harness.checks.events import NONE_US, Blocks, Timeline, renumber
from kvpact.harness.checks.findings import Findings
from kvpact.harness.checks.losses import erasures, retirements
from kvpact.harness.history import tables as t
from kvpact.harness.history.file import History
from kvpact.harness.history.outcomes import NO_WRITE, Array, Outcomes
from kvpact.harness.workloads.requests import POSITION_BITS


def check(history: History, outcomes: Outcomes, keys: Array, findings: Findings) -> None:
    """`keys` has a number for each block, which differs between generations."""
    blocks, kinds = outcomes.blocks, outcomes.of_blocks("kind")
    offloads = Blocks(outcomes, keys, kinds == t.OFFLOAD)
    hits = Blocks(outcomes, keys, (kinds == t.RELOAD) & (blocks["write"] != NO_WRITE))
    _check_bytes(history, offloads, hits, findings)
    _check_names(history, outcomes, keys, offloads, findings)
    _check_retired(history, outcomes, findings)
    _check_erased(history, outcomes, findings)


def _look_up(wanted: Array, among: Array) -> Array:
    """The index of each wanted number's first appearance, or `len(among)`."""
    order = np.append(np.argsort(among, kind="stable"), len(among))
    found = order[np.searchsorted(among[order[:-1]], wanted)]
    return np.where(np.append(among, 0)[found] == wanted, found, len(among))


def _at(column: Array, indexes: Array, default: int) -> Array:
    values: Array = np.append(column.astype(np.int64), default)[indexes]
    return values


def _check_bytes(history: History, offloads: Blocks, hits: Blocks, findings: Findings) -> None:
    read = hits.rows["write"]
    source = _look_up(read, offloads.rows["write"])
    known = source < len(offloads.at)

    def describe(n: int) -> str:
        return f"{hits.name(n)}: {offloads.name(source[n]) if known[n] else 'an unknown write'}"

    verdict = _at(offloads.rows["verdict"], source, t.UNREPORTED)
    # A write whose ranks all died before they reported may have been agreed all the same.
    refuted = ~known | np.isin(verdict, (t.FAILED, t.HIT))
    submitted_us = _at(offloads["last_submit_us"], source, NONE_US)
    early = submitted_us > hits["first_report_us"] + findings.clock_skew_us
    writer = (read >> POSITION_BITS) % history.plan.replicas
    heard = np.isin(writer, [life.replica for life in history.lives])
    findings.judge(
        "unstored", known | (heard & (not history.missing_ranks)), refuted | early, describe
    )

    # A stamp stands for the write whose offload reported it. If none did, because all its ranks
    # died, it must at least give the same write every time.
    reported = np.where(offloads.rows["verdict"] == t.STORED, offloads.rows["named"], t.NO_STAMP)
    own_stamp = _at(reported, source, t.NO_STAMP)
    for rule, stamps in ("other_write", hits.rows["asked"]), ("misnamed", hits.rows["named"]):
        first = _look_up(stamps, np.append(reported, stamps))
        wrong = np.append(offloads.rows["write"], read)[first] != read
        wrong |= (own_stamp != t.NO_STAMP) & (own_stamp != stamps)
        findings.judge(rule, stamps != t.NO_STAMP, wrong, describe)


def _check_names(
    history: History, outcomes: Outcomes, keys: Array, offloads: Blocks, findings: Findings
) -> None:
    """A match, a lookup and an offload that ends as `hit` have no bytes to show."""
    if history.missing_ranks:
        return
    blocks, skew_us = outcomes.blocks, findings.clock_skew_us
    named = (blocks["verdict"] == t.HIT) & (blocks["named"] != t.NO_STAMP)
    writes = renumber(keys, blocks["named"])
    hits = Blocks(outcomes, writes, named & (outcomes.of_blocks("kind") != t.RELOAD))

    def was_begun(verdicts: tuple[int, ...], names: Array) -> Array:
        chosen = np.isin(offloads.rows["verdict"], verdicts)
        began_us = offloads["last_submit_us"][chosen]
        begun = Timeline(names[offloads.at][chosen], began_us, began_us)
        by_us = hits["first_report_us"] + skew_us + 1
        found: Array = begun.highest_before(names[hits.at], by_us) != NONE_US
        return found

    explained = was_begun((t.STORED,), writes) | was_begun((t.UNREPORTED, t.UNDECIDED), keys)
    findings.judge("misnamed", np.ones(len(hits.at), bool), ~explained, hits.name)


def _check_erased(history: History, outcomes: Outcomes, findings: Findings) -> None:
    """Every kind of hit names its write by the stamp."""
    blocks, skew_us = outcomes.blocks, findings.clock_skew_us
    for tenant, fault in erasures(history):
        if fault.options["confirmed"] == "yes":
            own = (outcomes.of_blocks("tenant") == tenant) & (blocks["named"] != t.NO_STAMP)
            earlier = own & (outcomes.of_blocks("first_report_us") < fault.at_s * 1e6 - skew_us)
            later = own & (outcomes.of_blocks("first_submit_us") > fault.until_s * 1e6 + skew_us)
            is_old = np.isin(blocks["named"], blocks["named"][earlier])
            hits = later & (blocks["verdict"] == t.HIT)
            findings.judge("erased", hits, is_old, outcomes.block_name)


def _check_retired(history: History, outcomes: Outcomes, findings: Findings) -> None:
    operations = outcomes.operations
    for generation, fault in retirements(history):
        if fault.options.get("confirmed") == "yes":
            after = operations["first_submit_us"] > fault.until_s * 1e6 + findings.clock_skew_us
            positive = outcomes.count(outcomes.blocks["verdict"] >= t.STORED) > 0
            cases = after & (operations["generation"] == generation)
            findings.judge("retired", cases, positive, outcomes.name)
