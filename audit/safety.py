"""Rules that no fault excuses. Each yields the operation, if there is one, and what is wrong."""

import math
from collections import defaultdict

from audit.rank import DAMAGED
from audit.record import RECOVERY_S, VERDICT_S


def hits(record):
    """Each reload's hits: the reload, the block's position, and the write in each rank's slot."""
    for op in record.of_kind("reload"):
        columns = zip(*(done["writes"] for done in op.done.values()), strict=True)
        for at, column in enumerate(columns):
            if writes := set(column) - {None}:
                yield op, at, writes


def writes_read(record):
    for op, at, writes in hits(record):
        for number in writes - {DAMAGED}:
            yield op, at, record.ops[number]


def damaged(record):
    for op, at, writes in hits(record):
        if DAMAGED in writes:
            yield op, f"block {at} is no whole slice of this block and shard"


def mixed(record):
    for op, at, writes in hits(record):
        if len(writes) > 1:
            yield op, f"block {at} has slices of the writes {writes}"


def not_stored(record):
    for op, at, write in writes_read(record):
        if write.verdict(op["blocks"][at]) not in ("s", "") or not all_could_vote(record, write):
            yield op, f"block {at} is from write {write['op']}, which was not stored"


def other_write(record):
    """An exact key gives the write of the offload that returned it, and the same one every time."""
    named = dict(record.named_writes)
    for op, at, write in writes_read(record):
        names = {op.asked[at], *(done["names"][at] for done in op.done.values())}
        for name in names - {None}:
            if (meant := named.setdefault(name, write["op"])) != write["op"]:
                yield op, f"block {at} is from write {write['op']}, but its exact key names {meant}"


def unnamed(record):
    for op in record.ops.values():
        for done in op.done.values():
            if [bool(name) for name in done["names"]] != [v in "sh" for v in done["verdicts"]]:
                yield op, "its exact keys are not those of its stored blocks and hits"
            if op["kind"] == "match" and done["hit_names"] != list(filter(None, done["names"])):
                yield op, "the keys of its hits are not its exact keys"


def other_exact_keys(record):
    for op in record.ops.values():
        if len({done["exact"] for done in op.reports.values()}) > 1:
            yield op, "ranks were given different exact keys"


def invented(record):
    """A match, a lookup or an offload that hits has no bytes to show, but needs a write too."""
    for op in record.ops.values():
        for block, verdict in zip(op["blocks"], op.verdicts, strict=False):
            if verdict == "h" and not any(
                write is not op and write.began < op.first_done and write.verdict(block) in "s"
                for write in record.offloads[op.generation, block]
            ):
                yield op, f"block number {block} is a hit that nobody had stored"


def disagreed(record):
    for op in record.ops.values():
        if len({done["verdicts"] for done in op.reports.values()}) > 1:
            yield op, "ranks report different verdicts"


def other_keys(record):
    for op in record.of_kind("match"):
        keys = {done["keys"] if done["places"] else None for done in op.reports.values()}
        if len(keys) > 1:
            yield op, "ranks were given different keys"


def hit_after_miss(record):
    for op in record.of_kind("match"):
        if "mh" in op.verdicts:
            yield op, "a hit follows a miss"


def all_could_vote(record, op):
    return (
        len(op.sent) == record.setup["ranks"]
        and op["twist"] != "other keys"
        and len({sent["generation"] for sent in op.sent.values()}) == 1
    )


def outvoted(record):
    for op in record.ops.values():
        if set(op.verdicts) & set("sh") and not all_could_vote(record, op):
            yield op, "it succeeded, though a rank skipped it or gave other keys or weights"


def guessed(record):
    """`undecided` needs several machines, and the end of half of the ranks' executors."""
    for op in record.ops.values():
        if len(op.reports) < len(op.done) and record.on_one_machine:
            yield op, "undecided, though all its ranks are on one machine"
        elif len(op.reports) < len(op.done) and op.ended < record.closing:
            faults = record.rank_faults(op["replica"], op.began, op.ended, wake=0)
            deaths = [f for f in faults if f["what"].startswith("kill")]
            gone = {rank for fault in deaths for rank in fault["ranks"]}
            if 2 * len(gone) < record.setup["ranks"]:
                yield op, "undecided, though a majority lived"


def old_weights(record):
    for op, at, write in writes_read(record):
        if {sent["generation"] for sent in write.sent.values()} != {op.generation}:
            yield op, f"block {at} is from write {write['op']}, of another generation"


def served_retired(record):
    for retirement in record.events["retire"]:
        name, confirmed = retirement["generation"], retirement["confirmed"]
        for op in record.ops.values():
            after = confirmed and confirmed < op.began and op.generation == name
            if after and set(op.verdicts) & set("sh"):
                yield op, f"it succeeded under {name}, which every node had retired"


def served_withdrawn(record):
    due = {number: withdrawal_due(record, number, t) for number, t in record.withdrawn.items()}
    for op, at, write in writes_read(record):
        if op.began > due.get(write["op"], math.inf):
            yield op, f"block {at} is from write {write['op']}, which was withdrawn"


def withdrawal_due(record, number, t):
    """The rank waits a second for its peers to repeat the call too, and then tells every node."""
    due, replica = t + 1 + VERDICT_S, record.ops[number]["replica"]
    for fault in record.faults:
        if fault["t"] <= due and record.ops[number].began <= fault["end"] + RECOVERY_S:
            if fault["ranks"] and fault["replica"] == replica and fault["what"].startswith("kill"):
                return math.inf  # nobody may be left who knows of it
            if fault["replica"] == replica or fault["node"] is not None:
                due = max(due, fault["end"] + RECOVERY_S)
    return due


def across_switch(record):
    """Nothing that a rank began before its switch succeeds after it."""
    switches = defaultdict(list)
    for switch in record.events["switched"]:
        switches[switch["replica"], switch["rank"]].append(switch["t"])
        if switch["left_open"]:
            yield None, f"a switch left operations open: {switch}"
    for op in record.ops.values():
        for rank, done in op.done.items():
            began = record.ops.get(op["source"], op).sent[rank]["t"]
            crossed = any(began < t < done["t"] for t in switches[op["replica"], rank])
            if crossed and set(done["verdicts"]) & set("sh"):
                yield op, f"it succeeded on rank {rank}, with keys from before a switch"


def slot_touched(record):
    for event in record.events["touched"]:
        yield None, f"a free slot was written to: {event}"


def raised(record):
    for event in record.events["raised"]:
        yield None, str(event)
