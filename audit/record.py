"""A run's events, gathered by operation, and the faults that can excuse one."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cached_property

RECOVERY_S = 10  # promise 6
VERDICT_S = 2  # promise 3
EVICTION_S = 5  # a node that restarts sooner keeps its ranges in etcd
ON_DISK_S = 5  # after a block is stored
SLOWEST_MBIT = 1  # of a link that a fault slows
ENDS_RANKS = ("kill ranks", "kill machines")
LONG_STALL_S = 0.3
STALL_WAKE_S = 1  # operations still feel a stall for this long


@dataclass(eq=False)
class Operation:
    call: dict
    sent: dict = field(default_factory=dict)  # by rank
    done: dict = field(default_factory=dict)

    def __getitem__(self, name):
        return self.call[name]

    @cached_property
    def began(self):
        return min(event["t"] for event in self.sent.values())

    @cached_property
    def last_sent(self):
        return max(event["t"] for event in self.sent.values())

    @cached_property
    def first_done(self):
        return min((event["t"] for event in self.done.values()), default=math.inf)

    @cached_property
    def ended(self):
        return max([self.last_sent, *(event["t"] for event in self.done.values())])

    @cached_property
    def reports(self):
        """Those that are a verdict, by rank."""
        return {rank: done for rank, done in self.done.items() if "u" not in done["verdicts"]}

    @cached_property
    def verdicts(self):
        """A letter a block: stored, failed, hit or miss. Empty if no rank learned them."""
        return next((done["verdicts"] for done in self.reports.values()), "")

    @cached_property
    def reasons(self):
        return {reason for done in self.done.values() for reason in done["reasons"]}

    @cached_property
    def generation(self):
        return next(iter(self.sent.values()))["generation"]

    @cached_property
    def places(self):
        return next(iter(self.sent.values()))["places"]

    @cached_property
    def keys(self):
        """What names each block in the store."""
        places = self.places or [None] * len(self["blocks"])
        return [(self.generation, *key) for key in zip(self["blocks"], places, strict=True)]

    @cached_property
    def asked(self):
        """For each key of a reload, the name of the write that it asks for, if it is exact."""
        return next(iter(self.sent.values()))["asked"]

    @cached_property
    def positions(self):
        return {block: at for at, block in enumerate(self["blocks"])}

    def verdict(self, block):
        return self.verdicts and self.verdicts[self.positions[block]]


class Record:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in sorted(events, key=lambda event: event["t"]):
            self.events[event["e"]].append(event)
        (self.setup,), self.faults = self.events["setup"], self.events["fault"]
        self.faults = sorted([*self.faults, *self.late_rejoins()], key=lambda fault: fault["t"])
        self.on_one_machine = self.setup["machines"] == 1
        self.closing = self.events["closing"][0]["t"]
        ops = {call["op"]: Operation(call) for call in self.events["call"]}
        for name in "sent", "done":
            for event in self.events[name]:
                getattr(ops[event["op"]], name)[event["rank"]] = event
        self.ops = {number: op for number, op in ops.items() if op.sent}
        kills = [fault for fault in self.faults if fault["what"] in ENDS_RANKS]
        for op in self.ops.values():
            if not op.done:  # it lasted until its ranks were killed
                own = (
                    f["t"] for f in kills if f["replica"] == op["replica"] and f["end"] > op.began
                )
                op.ended = max(op.last_sent, next(own, 0))
        self.unjudged = set()  # operations whose misses may have come from a link to an old machine
        self.withdrawn = {event["op"]: event["t"] for event in self.events["repeated"]}
        self.offloads = defaultdict(list)  # by generation and block
        for op in self.of_kind("offload"):
            for generation in {sent["generation"] for sent in op.sent.values()}:
                for block in op["blocks"]:
                    self.offloads[generation, block].append(op)

    def late_rejoins(self):
        """A node that the map lacks, or has at another address, is back only once etcd is."""
        for outage in (fault for fault in self.faults if "etcd" in fault["what"]):
            for fault in self.faults_between(outage["t"], outage["end"]):
                was_out = fault["changes_map"] and fault["t"] < outage["t"] - EVICTION_S
                if was_out or fault["what"] == "readdress node":
                    yield fault | {"what": "rejoin", "end": outage["end"], "loses": None}

    @cached_property
    def named_writes(self):
        """The offload behind each name of a write, as far as completions tell."""
        return {
            name: op["op"]
            for op in self.of_kind("offload")
            for done in op.done.values()
            for name, verdict in zip(done["names"], done["verdicts"], strict=True)
            if verdict == "s"
        }

    def of_kind(self, *kinds):
        return [op for op in self.ops.values() if op["kind"] in kinds]

    def nodes_at(self, places):
        """None means any node: only in a fixed list does a placed key name its node to a user."""
        if places and self.setup["store"] == "list":
            return {place % self.setup["nodes"] for place in places}
        return None

    def faults_between(self, start, end, wake=RECOVERY_S):
        return [
            fault for fault in self.faults if fault["t"] <= end and start <= fault["end"] + wake
        ]

    def rank_faults(self, replica, start, end, wake=RECOVERY_S):
        faults = self.faults_between(start, end, wake)
        return [fault for fault in faults if fault["ranks"] and fault["replica"] == replica]

    def node_faults(self, replica, nodes, start, end):
        """Those of these nodes, or of this replica's links to them."""
        return [
            fault
            for fault in self.faults_between(start, end)
            if fault["node"] is not None
            and fault["replica"] in (None, replica)
            and (nodes is None or fault["node"] in nodes)
        ]

    def sick_disks(self, nodes, start, end):
        """Such a fault names no node, since it excuses no more than the disk's own blocks."""
        sick = {fault["disk"] for fault in self.faults_between(start, end) if "disk" in fault}
        return sick if nodes is None else sick & nodes

    def overloaded(self, start, end):
        return any(fault["what"] == "overload" for fault in self.faults_between(start, end))

    def switched(self, replica, start, end):
        return any(
            switch["replica"] == replica and switch["began"] <= end and start <= switch["t"]
            for switch in self.events["switched"]
        )

    def retiring(self, generation, t):
        return any(r["generation"] == generation and r["t"] < t for r in self.events["retire"])

    def map_changed(self, start, end):
        changes = [*self.events["change"], *(f for f in self.faults if f["changes_map"])]
        return any(each["t"] < end and start < each["end"] + RECOVERY_S for each in changes)

    def leads_to(self, node, start, end):
        """The machine to which the node's address led all this while, or None if not known. A link
        from before a move may stay open until it is cut, or the replicas restart."""
        machine, old_links = "first", False
        for move in self.faults:
            if move["what"] == "move" and move["t"] <= end:
                is_over = move["end"] + VERDICT_S < start
                if move["node"] == node:
                    machine, old_links = move["to"], not (is_over and move["cuts"])
                old_links &= not (is_over and move["restarts"])
        return None if old_links else machine

    def spans_switch(self, op):
        """Whether a rank switched since the call, or since the first match that it builds on."""
        first = op
        while first["source"] in self.ops:
            first = self.ops[first["source"]]
        generations = {sent["generation"] for sent in op.sent.values()}
        if op["recalls"]:
            recalled = self.ops[op["recalls"]]
            if recalled.generation != op.generation or self.spans_switch(recalled):
                return True
            first = recalled
        return len(generations) > 1 or self.switched(op["replica"], first.began, op.ended)

    def made_in_time(self, op):
        """All ranks made the same call, with usable keys and no cancel."""
        source = self.ops.get(op["source"])
        return (
            len(op.sent) == self.setup["ranks"]
            and op.last_sent - op.began < 0.9
            and op["twist"] in (None, "lag", "repeat")
            and not self.spans_switch(op)
            and not self.retiring(op.generation, op.ended)
            and (source is None or all(done["places"] for done in source.done.values()))
        )

    def touched(self, op, nodes):
        """Whether a fault touched the operation's ranks, or its links to these nodes, or them."""
        span = op.began, op.ended
        return self.rank_faults(op["replica"], *span) or self.node_faults(
            op["replica"], nodes, *span
        )

    def stalled(self, replica, start, end):
        """Whether the machine, or the audit itself, held up this replica or one node for long."""
        lost = Counter()
        for stall in self.events["stall"]:
            if (
                stall["start"] <= end
                and start <= stall["t"] + STALL_WAKE_S
                and stall.get("replica", replica) == replica
                and not self.rank_faults(stall.get("replica"), stall["start"], stall["t"], 0)
            ):
                lost[stall["of"], stall.get("node")] += stall["t"] - stall["start"]
        return any(seconds >= LONG_STALL_S for seconds in lost.values())
