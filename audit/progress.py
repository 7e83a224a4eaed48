"""Rules that a fault can excuse, if it touched the operation's own ranks, links or nodes.

Each yields an operation or an event, and what is wrong with it: None if it was judged and is right.
"""

import bisect
import math
from collections import defaultdict

from audit.record import ENDS_RANKS, ON_DISK_S, RECOVERY_S, SLOWEST_MBIT, VERDICT_S

DEADLINE_SLACK_S = 0.25  # "about one agreement round", on a busy machine
QUEUE_S = 4  # a node sheds what would wait longer
MEMORY_SLACK = 24 << 20  # a slow leak shows only in a run of several minutes
DISK_EXTRA_BYTES = 8192  # at most, for a block's padding and its share of the disk's tables
SHED = {"overloaded", "refused", "peer_refused"}


class Losses:
    """Says whether the store was allowed to lose a block."""

    def __init__(self, record):
        self.record, setup = record, record.setup
        size = setup["slice_bytes"] * setup["ranks"] / setup["shrinks"]
        self.begun = {node: [] for node in range(setup["nodes"])}
        for op in record.of_kind("offload"):
            for at in range(len(op["blocks"])):
                for node in record.nodes_at(op.places and [op.places[at]]) or self.begun:
                    self.begun[node].append(op.began)
        for times in self.begun.values():
            times.sort()
        self.floor_blocks = setup["capacity"] / 10 / size
        self.disk_floor_blocks = setup["disk"] / 2 / (size + DISK_EXTRA_BYTES)

    def allowed(self, nodes, writers, writing, stored, op, exact=False):
        """For blocks on these nodes that `writers` wrote from `writing` on and then `stored`, and
        that the operation did not find."""
        record, setup, read = self.record, self.record.setup, op.ended
        faults = record.faults_between(writing, read, VERDICT_S)
        if self.elsewhere(nodes, writers, writing, stored, op, faults):
            return True
        for fault in faults:
            in_doubt = stored > fault["t"] - VERDICT_S and not exact  # which proves the verdict
            here = nodes is None or fault["node"] in nodes
            if here and fault["loses"] and in_doubt:
                return True
            if here and fault["what"] == "restore node" and not self.in_backup(fault, stored):
                return True
            # Without a majority of the writers, nobody may be left to tell the node the verdict.
            gone = fault["what"].startswith("kill") or fault["end"] - fault["t"] > RECOVERY_S
            most = len(fault["ranks"]) * 2 >= setup["ranks"]
            if record.on_one_machine and fault["what"].startswith("kill"):  # each rank knows it
                most = fault["what"] in ENDS_RANKS and len(fault["ranks"]) == setup["ranks"]
            if in_doubt and gone and most and fault["replica"] in writers:
                return True
        return not all(
            self.in_memory(node, writing, read) or self.on_disk(node, writers, writing, stored, op)
            for node in (self.begun if nodes is None else nodes)
        )

    def taken_in(self, node, start, end):
        times = self.begun[node]
        return bisect.bisect(times, end) - bisect.bisect(times, start - VERDICT_S)

    def emptied(self, node, start, end, wake):
        faults = self.record.faults_between(start, end, wake)
        return any((fault["node"], fault["loses"]) == (node, "all") for fault in faults)

    def in_memory(self, node, writing, t):
        full = self.record.setup["evicts"] and self.taken_in(node, writing, t) > self.floor_blocks
        return not full and not self.emptied(node, writing, t, VERDICT_S)

    def on_disk(self, node, writers, writing, stored, op):
        """It had time and peace to get there, and the disk has been well and readable since."""
        record, saved = self.record, stored + ON_DISK_S
        faults = record.faults_between(writing, saved)
        return (
            self.taken_in(node, writing, op.ended) < self.disk_floor_blocks
            and self.in_memory(node, writing, saved)
            and not any(f["node"] == node or f["replica"] in writers for f in faults)
            and not record.sick_disks({node}, writing, op.ended)
            and not self.emptied(node, op.began, op.ended, RECOVERY_S)
        )

    def elsewhere(self, nodes, writers, writing, stored, op, faults):
        """Whether an address may have led the writer to one machine, and the reader to another."""
        record, replica = self.record, op["replica"]
        if writers == {replica} and all(f["replica"] not in (None, replica) for f in faults):
            return False  # it has the same links
        for node in range(record.setup["nodes"]) if nodes is None else nodes:
            machines = {
                record.leads_to(node, *span) for span in [(writing, stored), (op.began, op.ended)]
            }
            if None in machines:
                record.unjudged.add(op["op"])
            if None in machines or len(machines) > 1:
                return True
        return False

    def in_backup(self, restore, stored):
        """Not if a fault held its verdict up until then, or it may have changed nodes since."""
        saved = restore["backup"]
        held = [f["t"] for f in self.record.faults_between(saved, saved, VERDICT_S)]
        moved = self.record.map_changed(saved, restore["t"])
        return stored + VERDICT_S < min([saved, *held]) and not moved


def writers_of(record, op, blocks):
    return {write["replica"] for b in blocks for write in record.offloads[op.generation, b]}


def rivals(record, op, block):
    """Other offloads of the block that a node may have held unfinished during this operation."""
    for rival in record.offloads[op.generation, block]:
        if rival is not op and rival.began < op.ended:
            stuck = record.touched(rival, record.nodes_at(rival.places))
            # One rank's report is enough to make a block stored.
            ended = rival.first_done if rival.verdict(block) == "s" else rival.ended
            if op.began < (rival.ended + RECOVERY_S if stuck else ended):
                yield rival


def untroubled(record, op, nodes):
    calm = not record.overloaded(op.began, op.ended) or not op.reasons & SHED
    return op.verdicts and calm and record.made_in_time(op) and not record.touched(op, nodes)


def judged(record, op, nodes):
    return not op["deadline_s"] and untroubled(record, op, nodes)


def kept_write(record, losses, op, at):
    """An earlier write of this block of the operation, which the store must still have."""
    block, nodes = op["blocks"][at], record.nodes_at(op.places and [op.places[at]])
    exact = op["kind"] == "reload" and op.asked[at]
    for write in record.offloads[op.generation, block]:
        span = write.began, write.first_done
        if (
            write.first_done < op.began
            and write.verdict(block) == "s"
            and write.keys[write.positions[block]] == op.keys[at]
            and (not exact or record.named_writes.get(op.asked[at]) == write["op"])
            and record.withdrawn.get(write["op"], math.inf) > op.ended
            and not losses.allowed(nodes, {write["replica"]}, *span, op, exact)
        ):
            return write if exact or not any(rivals(record, op, block)) else None
    return None


def lost_block(record):
    """It shows as a miss, or as an offload that stores the block again."""
    losses = Losses(record)
    for op in record.of_kind("reload", "lookup", "offload"):
        # A deadline explains no miss, if the call gives no reason but that a block is absent.
        in_time = not op["deadline_s"] or op.reasons <= {"absent"}
        if in_time and untroubled(record, op, record.nodes_at(op.places)):
            yield op, None
            for at, verdict in enumerate(op.verdicts):
                if verdict in "ms" and (write := kept_write(record, losses, op, at)):
                    yield op, f"block {at} was not there, though write {write['op']} stored it"


def lost_prefix(record):
    losses, chains = Losses(record), defaultdict(list)
    for saved in record.events["saved"]:
        extension = record.ops.get(saved.get("extension"))
        places = saved["places"] + (extension.places if extension else [])
        for at, block in enumerate(saved["blocks"]):
            chains[record.ops[saved["op"]].generation, block].append((saved, places, at))
    for op in record.of_kind("match"):
        if not judged(record, op, nodes=()):
            continue
        yield op, None
        if (hits := op.verdicts.find("m")) < 0:
            continue
        writers = writers_of(record, op, op["blocks"][: hits + 1])
        evicts, prefix = record.setup["evicts"], op["blocks"][: hits + 1]
        writes = (write for block in prefix for write in record.offloads[op.generation, block])
        first_written = min((write.began for write in writes), default=math.inf)
        for saved, places, at in chains[op.generation, op["blocks"][hits]]:
            nodes = record.nodes_at(places[: at + 1])
            # Blocks that the saving request found may be those of any earlier write.
            writing = min(first_written, saved["began"]) if evicts else saved["began"]
            if (
                saved["t"] < op.began
                and not record.node_faults(op["replica"], nodes, op.began, op.ended)
                and not losses.allowed(nodes, writers, writing, saved["t"], op)
            ):
                yield op, f"only {hits} hits, though the request of match {saved['op']} saved more"


def moving_s(record, op):
    """On a slow link an operation may take the time that its own bytes need, after a queue."""
    setup, span = record.setup, (op.began, op.ended)
    faults = record.node_faults(op["replica"], record.nodes_at(op.places), *span)
    slowed = any(f["what"] == "slow node" and op.began < f["end"] for f in faults)
    mbit = SLOWEST_MBIT if slowed else setup["node_mbit"] or math.inf
    size = len(op["blocks"]) * setup["slice_bytes"] * setup["ranks"]
    return size * 8e-6 / mbit + QUEUE_S * (slowed or record.overloaded(*span))


def no_completion(record):
    for op in record.ops.values():
        for rank, sent in op.sent.items():
            ended = op.done[rank]["t"] if rank in op.done else record.closing
            faults = record.rank_faults(op["replica"], sent["t"], ended, VERDICT_S)
            if any(f["what"] in ENDS_RANKS and rank in f["ranks"] for f in faults):
                continue
            away = {rank for fault in faults for rank in fault["ranks"]}
            held = {rank for f in faults if "executors" not in f["what"] for rank in f["ranks"]}
            no_majority = 2 * len(away) >= record.setup["ranks"] and not record.on_one_machine
            waits = rank in held or no_majority
            faults += record.node_faults(
                op["replica"], record.nodes_at(op.places), sent["t"], ended
            )
            allowed_s, since = VERDICT_S + moving_s(record, op), sent["t"]
            for fault in sorted(faults, key=lambda fault: fault["t"]):
                if fault["t"] < since + allowed_s:  # one that comes later is no excuse
                    since = max(since, fault["end" if waits and fault["ranks"] else "t"])
            late = ended > since + allowed_s or rank not in op.done
            yield op, f"rank {rank} waited {ended - sent['t']:.2f} s" if late else None


def stayed_frozen(record):
    """A frozen executor must be killed."""
    for fault in record.faults:
        if fault["what"] == "pause executors":
            frozen_s = fault["end"] - fault["t"]
            yield fault, f"frozen for {frozen_s:.2f} s: {fault}" if frozen_s > VERDICT_S else None


def missed_deadline(record):
    for op in record.ops.values():
        if not op["deadline_s"]:
            if "deadline" in op.reasons:
                yield op, "it had no deadline, but ended for one"
        elif (
            len(op.sent) == record.setup["ranks"]
            and op["twist"] != "other keys"
            and not record.spans_switch(op)
            and not record.rank_faults(op["replica"], op.began, op.ended, VERDICT_S)
        ):
            late = op.ended - op.last_sent - op["deadline_s"]
            yield op, f"{late:.2f} s after its deadline" if late > DEADLINE_SLACK_S else None


def spoiled_by_deadline(record):
    for op in record.ops.values():
        if op["deadline_s"] and untroubled(record, op, record.nodes_at(op.places)):
            if op["kind"] == "match" and not all(done["places"] for done in op.done.values()):
                yield op, "the match gave no keys that can be used"
            yield op, "it blamed a node" if "node_unhealthy" in op.reasons else None


def slow_call(record):
    for event in record.events["slow"]:
        faults = record.rank_faults(event["replica"], event["t"], event["t"], 0.1)
        paused = any(f["what"] == "pause ranks" and event["rank"] in f["ranks"] for f in faults)
        if event["call"] != "control" and not paused:
            yield event, str(event)


def memory_grew(record):
    first = {}
    for event in record.events["memory"]:
        if event["bytes"] > first.setdefault(event["pid"], event["bytes"]) + MEMORY_SLACK:
            yield None, f"an executor grew from {first[event['pid']]} bytes: {event}"


def not_recovered(record):
    """Promise 7 holds every later operation to account. This rule needs no such operation."""
    for event in record.events["stats"]:
        if record.events["call"][0]["t"] < event["t"] < record.closing and not event["ready"]:
            t, replica = event["t"], event["replica"]
            if not (
                record.rank_faults(replica, t, t)
                or record.node_faults(replica, None, t, t)
                or record.switched(replica, t - VERDICT_S, t + VERDICT_S)
                or record.retiring(event["generation"], t)
            ):
                yield event, f"a rank is not ready: {event}"


def taken_for_sick(record):
    hosts = [address.partition(":")[0] for address in record.setup["addresses"]]
    for event in record.events["stats"]:
        t, replica = event["t"], event["replica"]
        if record.events["call"][0]["t"] < t and not record.rank_faults(replica, t, t):
            for address in event["sick"]:
                node = hosts.index(address.partition(":")[0])
                drains = (change for change in record.events["change"] if change["node"] == node)
                ends = any(drain["t"] < t < drain["end"] + RECOVERY_S for drain in drains)
                if not ends and not record.node_faults(replica, {node}, t, t):
                    yield event, f"{address} is taken for sick: {event}"


def work_failed(record):
    losses = Losses(record)
    for op in record.ops.values():
        if judged(record, op, record.nodes_at(op.places)):
            causes = op.reasons - {"absent"}
            if "rival_write" in causes and excused_by_rival(record, op):
                causes.remove("rival_write")
            if causes and "node_unhealthy" not in causes and needs_sick_disk(record, losses, op):
                continue
            yield op, f"it failed for {sorted(causes)}" if causes else None


def needs_sick_disk(record, losses, op):
    """Whether it reloads a block that may have left the memory of a node whose disk is sick."""
    if op["kind"] != "reload":
        return False
    writes = (write for block in op["blocks"] for write in record.offloads[op.generation, block])
    oldest = min((write.began for write in writes), default=op.began)
    sick = record.sick_disks(record.nodes_at(op.places), op.began, op.ended)
    return not all(losses.in_memory(node, oldest, op.ended) for node in sick)


def excused_by_rival(record, op):
    """Any may hide a block from a reader. A writer fails only behind a troubled one, for 10 s."""
    return any(
        op["kind"] != "offload"
        or (
            not judged(record, rival, record.nodes_at(rival.places))
            and op.began < rival.began + VERDICT_S + RECOVERY_S
        )
        for block in op["blocks"]
        for rival in rivals(record, op, block)
    )


def blamed_two_nodes(record):
    """Which node holds a plain key is not public, but it is only one."""
    homes = {}
    for op in record.ops.values():
        plain = not op.places and op["kind"] != "match"
        # Ranks that differ in their generation ask for different blocks.
        if not plain or len(op["blocks"]) > 1 or record.spans_switch(op):
            continue
        span = op.began, op.ended
        if "node_unhealthy" in op.reasons and not record.rank_faults(op["replica"], *span):
            blamed = {fault["node"] for fault in record.node_faults(op["replica"], None, *span)}
            if blamed and record.setup["store"] != "etcd":  # where ranges change owner
                home = homes[op.keys[0]] = homes.get(op.keys[0], blamed) & blamed
                yield op, None if home else "faults of different nodes failed this one key"
