"""Each rule yields what it has judged: an operation or None, and what is wrong with it or None."""

import math
from collections import Counter

from audit.rank import DAMAGED
from audit.record import RECOVERY_S, VERDICT_S
from audit.rig import node_ip
from audit.terms.record import Record, life_of, noticed

UNTRIMMED_BYTES = 2 << 20  # drives are brought back to a quota once a second
EARLY_S = 0.025  # the grain of a wait
WAKE_S = 1.5  # for a waiting match to notice its chain


def wrong_bytes(record):
    """A hit has every shard of one stored write, of this tenant, which its exact key names."""
    for op in record.ops.values():
        for at, block, name in record.found(op) if op["kind"] == "reload" else ():
            writes = {write for done in op.reports.values() for write in done["writes"][at]}
            if len(writes) != 1 or DAMAGED in writes:
                yield op, f"block {at} is damaged or mixed: {writes}"
            elif (write := record.ops[min(writes)])["tenant"] != op["tenant"]:
                yield op, f"block {at} is from {write['tenant']!r}"
            elif write not in record.origins(op, block, name) or op["asked"][at] not in (
                None,
                name,
            ):
                yield op, f"block {at} is from write {write['op']}, which its key does not name"
            else:
                yield op, None


def invented(record):
    for op in record.ops.values():
        for at, block, name in record.found(op):
            is_own = any(w["tenant"] == op["tenant"] for w in record.origins(op, block, name))
            yield op, None if is_own else f"this tenant never stored block {at}"


def disagreed(record):
    for op in record.ops.values():
        views = {repr([d["verdicts"], d["names"], d["retained"]]) for d in op.reports.values()}
        yield op, "ranks differ in verdicts, exact keys or retention" if len(views) > 1 else None


def erased_by(record, write, t):
    """An erasure that began after the write, and was confirmed before `t`."""
    for erasure in record.erasures[write["tenant"]]:
        if erasure["status"] == 0 and write.first_done < erasure["t"] and erasure["end"] < t:
            return erasure
    return None


def served_erased(record):
    for op in record.ops.values():
        if any(e["status"] == 0 and e["end"] < op.began for e in record.erasures[op["tenant"]]):
            yield op, None
            for at, block, name in record.found(op):
                writes = record.origins(op, block, name)
                if writes and all(erased_by(record, write, op.began) for write in writes):
                    yield op, f"block {at} is from write {writes[-1]['op']}, which was erased"


def left_bytes(record):
    for scan in record.events["scan"]:
        faults = record.faults_between(scan["began"], scan["t"])
        if not any(fault["what"].startswith(("restore", "drain")) for fault in faults):
            writes = (record.ops[write] for write in scan["writes"] if write in record.ops)
            left = [write["op"] for write in writes if erased_by(record, write, scan["began"])]
            yield (
                None,
                left and f"at {scan['t']:.1f}, {scan['file']} has bytes of writes {left[:9]}",
            )


def legible(record):
    """Files show slices unless they are encrypted. A search that finds none would prove nothing."""
    if record.events["scan"]:
        is_legible = any(scan["writes"] for scan in record.events["scan"])
        yield None, is_legible == record.setup["sealed"] and f"slices are legible: {is_legible}"


def served_expired(record):
    for op in record.ops.values():
        names = {at: name for at, _, name in record.found(op)}
        for at, block in enumerate(op["blocks"]):
            key = op["tenant"], block
            if at not in names:
                if op["asked"][at] and record.expiry(*key, op["asked"][at], op.began) < op.began:
                    yield op, None
                continue
            known = [names[at]] if names[at] else record.sightings[key]  # a peek names no write
            ended = max((record.expiry(*key, name, op.began) for name in known), default=math.inf)
            if ended < op.began and all(w.verdicts for w in record.origins(op, block, names[at])):
                yield op, f"block {at} had expired {op.began - ended:.2f} s before"


def outlasted_wrongly(record):
    """A call ends as `outlasts` only for a write with a longer life, which ends after its time."""
    for op in record.ops.values():
        if "outlasts" in op.reasons and op.verdicts:
            blocks = zip(op["blocks"], op.verdicts, strict=True)
            are_outlasted = [
                any(may_outlast(record, write, block, op) for write in writes)
                for block, verdict in blocks
                if verdict in "fm"
                for writes in [record.offloads[op["tenant"], block]]
            ]
            is_right = (all if op.reasons == {"outlasts"} else any)(are_outlasted)
            yield op, not is_right and "no write outlasts it"


def may_outlast(record, write, block, op):
    return (
        write.verdict(block) in "s"
        and write.began < op.first_done
        and life_of(write) > life_of(op)
        and write.first_done + life_of(write) + record.setup["skew_s"] > op.began + life_of(op)
    )


def confirmed_wrongly(record):
    """A call with an expiry is ok only for a write that ends by then."""
    for op in record.ops.values():
        for at, block, name in record.found(op) if life_of(op) < math.inf else ():
            if write := record.writers.get((block, name)):
                setters = [write, *record.shorteners(op["tenant"], block, write)]
                is_longer = min(map(record.earliest_end, setters)) > op.first_done + life_of(op)
                yield op, is_longer and f"block {at} is from write {write['op']}, which ends later"


def lost_block(record):
    for op in record.ops.values():
        for at, verdict in enumerate(op.verdicts if op["kind"] in ("reload", "lookup") else ""):
            block = op["blocks"][at]
            if verdict == "m" or at == len(op.verdicts) - 1:
                names = [op["asked"][at]] if op["asked"][at] else None
                if why := owed(record, op, block, names):
                    yield op, verdict == "m" and f"block {at} missed, though it is {why}"


def was_cancelled(op):
    """A rank whose task was cancelled reports no completion."""
    return op.call.get("patience_s") is not None and len(op.done) < len(op.sent)


def owed(record, op, block, names=None):
    if op.reasons & {"refused", "overloaded", "deadline"}:  # `work_failed` judges these
        return None
    if was_cancelled(op):
        return None
    names = names or list(record.sightings[op["tenant"], block])
    return next(filter(None, (record.promise(op, block, name) for name in names)), None)


def lost_prefix(record):
    for op in record.ops.values():
        if op["kind"] in ("match", "peek", "prefetch") and op.verdicts:
            at = min(op.verdicts.count("h"), len(op.verdicts) - 1)
            why = owed(record, op, op["blocks"][at])
            if why and all(owed(record, op, block) for block in op["blocks"][:at]):
                yield op, op.verdicts[at] == "m" and f"it ends at block {at}, which is {why}"


def waited_wrongly(record):
    for op in record.ops.values():
        wait_s = op["terms"].get("wait_s")
        if not wait_s or not op.verdicts or not is_undisturbed(record, op):
            continue
        writes = [record.writers.get((block, name)) for _, block, name in record.found(op)]
        if "m" in op.verdicts:
            is_right = wait_s - EARLY_S <= op.ended - op.began < wait_s + VERDICT_S
        else:
            is_right = op.ended < max([op.began, *(w.ended for w in writes if w)]) + WAKE_S
        yield op, not is_right and f"it ended after {op.ended - op.began:.2f} s"


def is_undisturbed(record, op):
    if was_cancelled(op):
        return False
    end = op.ended if op.verdicts else op.ended + op["terms"].get("wait_s", 0) + VERDICT_S
    return end < record.events["closing"][0]["t"] and record.is_calm(op.began, end, op["replica"])


def has_failed(record, op):
    """Other than by an erasure, a quota, a longer write or its own expiry."""
    if any(
        each["t"] < op.ended and op.began < each["end"] for each in record.erasures[op["tenant"]]
    ):
        return False
    fair = {"absent", "outlasts"}
    if op["tenant"] in record.capped:
        fair.add("store_full")
    if (
        record.is_old(op)
        and record.upgrading < op.ended
        and any(
            may_outlast(record, write, block, op)
            for block in op["blocks"]
            for write in record.offloads[op["tenant"], block]
        )
    ):
        fair.add("store_full")  # release 0.11 does not know `outlasts`
    if op.began + life_of(op) < op.ended:
        fair |= {"no_second_copy", "incomplete_write"}
    is_unexplained = "f" in op.verdicts and op.reasons <= {"absent"}
    return bool(op.reasons - fair) or is_unexplained or not op.verdicts


def work_failed(record):
    for op in record.ops.values():
        if is_undisturbed(record, op):
            yield op, has_failed(record, op) and "it failed, with no fault"


def not_stored_elsewhere(record):
    """While one rack of three or more is away, the keys of a match lead to the others."""
    for op in record.ops.values():
        if op["kind"] != "offload" or op["plain"] or any(op["asked"]) or not op.verdicts:
            continue
        faults = record.faults_between(op.began, op.ended)
        is_known = all(op.began > noticed(fault) + 1 for fault in faults)  # to its match too
        if record.setup["racks"] > 2 and [len(f["racks"]) for f in faults] == [1] and is_known:
            yield op, has_failed(record, op) and not was_cancelled(op) and "it failed"


def taken_for_sick(record):
    for stats in record.events["stats"]:
        if not record.events["call"][0]["t"] < stats["t"] < record.events["closing"][0]["t"]:
            continue
        faults = record.faults_between(stats["t"], stats["t"])
        if any(f["replica"] == stats["replica"] or f["what"].startswith("drain") for f in faults):
            continue
        touched = {node_ip(node) for fault in faults for node in fault["nodes"]}
        sick = {address.split(":")[0] for address in stats["sick"]} - touched
        if not record.stalled(stats["t"] - RECOVERY_S / 2, stats["t"]):
            yield None, sick and f"at {stats['t']:.0f}, replica {stats['replica']} shuns {sick}"


def over_quota(record):
    for event in record.events["tenants"]:
        for row in event.get("tenants", ()):
            if (quota := record.capped.get(row["name"])) is not None:
                is_over = max(row["used_bytes"], row["disk_bytes"] - UNTRIMMED_BYTES) > quota
                yield None, is_over and str(row)


def not_repaired(record):
    for repair in record.events["repair"]:
        yield None, any(repair["short"].values()) and str(repair)


def evicted_majority(record):
    for event in record.events["majority"]:
        yield None, not all(event["shares"].values()) and str(event)


def command_failed(record):
    for word in "erase", "quota", "upgrade", "drain":
        for each in record.commands(word):
            faults = record.faults_between(each["t"], each["end"])
            if "another node has its address" in each.get("output", ""):
                continue  # nobody has given up on that node yet
            if word == "erase" and any(fault["what"].startswith("drain") for fault in faults):
                continue  # a drained node may exit before it has confirmed
            if not any(fault["nodes"] or "etcd" in fault["what"] for fault in faults):
                yield None, each["status"] != 0 and str(each)


def raised(record):
    for event in record.events["raised"]:
        yield None, str(event)


SAFETY = [wrong_bytes, invented, disagreed, served_erased, left_bytes, over_quota]
EXPIRY = [served_expired, confirmed_wrongly, outlasted_wrongly]
LOSSES = [lost_block, lost_prefix, not_repaired, evicted_majority]
TIMED = [waited_wrongly, work_failed, not_stored_elsewhere, taken_for_sick]
RULES = [*SAFETY, *EXPIRY, *LOSSES, *TIMED, legible, command_failed, raised]


def check(events):
    """The totals, and the flags: at most one for each rule and operation."""
    record, flags, judged = Record(events), {}, Counter()
    for rule in RULES:
        seen = set()
        for count, (op, problem) in enumerate(rule(record)):
            seen.add(op or count)
            if problem and (rule, op or problem) not in flags:
                flag = {"promise": "terms", "rule": rule.__name__, "op": None, "stalled": False}
                flags[rule, op or problem] = flag
                if op:
                    is_timed = rule in TIMED or (rule in LOSSES and op.reasons != {"absent"})
                    flag |= {
                        "op": op["op"],
                        "stalled": is_timed and record.stalled(op.began, op.ended),
                    }
                    problem = f"{op['kind']} at {op.began:.1f}: {problem} {sorted(op.reasons)}"
                flag["problem"] = problem
        judged[rule.__name__] = len(seen)
    totals = {
        "operations": len(record.ops),
        "blocks": Counter("".join(op.verdicts for op in record.ops.values())),
        "reasons": Counter(reason for op in record.ops.values() for reason in op.reasons),
        "faults": Counter(fault["what"].rstrip(" 0123456789") for fault in record.faults),
        "erasures": Counter(str(erasure["status"]) for erasure in record.commands("erase")),
        "judged": judged,
        "flags": Counter(flag["rule"] for flag in flags.values() if not flag["stalled"]),
        "in_stalls": Counter(flag["rule"] for flag in flags.values() if flag["stalled"]),
    }
    return totals, list(flags.values())
