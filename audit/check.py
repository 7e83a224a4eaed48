"""Holds a record against every rule."""

from collections import Counter

from audit import progress, safety
from audit.record import RECOVERY_S, Operation, Record

RULES = {
    "1": [safety.damaged, safety.mixed, safety.not_stored, safety.invented],
    "exact": [safety.other_write, safety.unnamed, safety.other_exact_keys],
    "2": [progress.lost_block, progress.lost_prefix],
    "3": [
        safety.disagreed,
        safety.outvoted,
        safety.guessed,
        progress.no_completion,
        progress.stayed_frozen,
    ],
    "4": [progress.slow_call, progress.memory_grew],
    "5": [safety.old_weights, safety.across_switch],
    "6": [progress.not_recovered],
    "7": [progress.work_failed, progress.taken_for_sick, progress.blamed_two_nodes],
    "chains": [safety.other_keys, safety.hit_after_miss],
    "deadlines": [progress.missed_deadline, progress.spoiled_by_deadline],
    "revoked": [safety.served_retired, safety.served_withdrawn],
    "slots": [safety.slot_touched],
    "errors": [safety.raised],
}


def in_stall(record, rule, subject):
    if rule in RULES["2"] and subject.reasons <= {"absent"}:  # no stall explains that
        return False
    if isinstance(subject, Operation):
        return record.stalled(subject["replica"], subject.began, subject.ended)
    if subject is None:
        return False
    if subject["e"] == "slow":
        # Interrupts and a hypervisor are charged to the thread. They make a plain loop slow too.
        controls = sum(event["call"] == "control" for event in record.events["slow"])
        rare = len(record.events["slow"]) - controls < len(record.events["sent"]) / 1000
        return controls > 0 and rare and not subject["slept"]
    # A node that a stall made silent gets its share back slowly.
    return record.stalled(subject["replica"], subject["t"] - RECOVERY_S / 2, subject["t"])


def check(events):
    """The totals, and the flags: at most one for each rule and operation."""
    record = Record(events)
    flags, judged = {}, Counter()
    for promise, rules in RULES.items():
        for rule in rules:
            seen = set()
            excusable = rule.__module__ == progress.__name__
            for subject, problem in rule(record):
                op = subject["op"] if isinstance(subject, Operation) else None
                seen.add(op)
                if problem and (rule, op or problem) not in flags:
                    flags[rule, op or problem] = {
                        "promise": promise,
                        "rule": rule.__name__,
                        "op": op,
                        "problem": problem,
                        "stalled": excusable and in_stall(record, rule, subject),
                    }
            if excusable and seen - {None}:
                judged[rule.__name__] = len(seen)
    totals = {
        "operations": len(record.ops),
        "blocks": Counter("".join(op.verdicts for op in record.ops.values())),
        "reasons": Counter(reason for op in record.ops.values() for reason in op.reasons),
        "faults": Counter(fault["what"] for fault in record.events["fault"]),
        "changes": Counter(change["what"] for change in record.events["change"]),
        "withdrawn": len(record.withdrawn),
        "switches": len(record.events["switched"]),
        "retired": sum(bool(event["confirmed"]) for event in record.events["retire"]),
        "stalls": Counter(stall["of"] for stall in record.events["stall"]),
        "judged": judged,
        "unjudged_in_moves": len(record.unjudged),
        "flags": Counter(f"{f['promise']} {f['rule']}" for f in flags.values() if not f["stalled"]),
        "in_stalls": Counter(f"{f['promise']} {f['rule']}" for f in flags.values() if f["stalled"]),
    }
    return totals, list(flags.values())
