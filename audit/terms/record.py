"""A run's operations, and what they promised of each write."""

import math
from collections import defaultdict

from audit.disks import SICKNESSES
from audit.record import ON_DISK_S, RECOVERY_S, Operation
from audit.terms.rig import OLD_REPLICA

AILING = ("slow", "lossy", *SICKNESSES)  # these take longer to notice than silence
NOTICE_S = 2  # docs/racks.md: calls may miss for this long after a rack falls silent
SPREAD_S = 1  # docs/retention.md: a kill can undo a renewal that is younger


def noticed(fault):
    return fault["t"] + (RECOVERY_S if fault["what"] in AILING else NOTICE_S)


def life_of(op):
    return op["terms"].get("expire_s", math.inf)


class Record:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in sorted(events, key=lambda event: event["t"]):
            self.events[event["e"]].append(event)
        (self.setup,) = self.events["setup"]
        self.faults = [{"end": math.inf} | fault for fault in self.events["fault"]]
        ops = {call["op"]: Operation(call) for call in self.events["call"]}
        for name in "sent", "done":
            for event in self.events[name]:
                getattr(ops[event["op"]], name)[event["rank"]] = event
        self.ops = {number: op for number, op in ops.items() if op.sent}
        self.writers = {}  # by block and name
        self.offloads = defaultdict(list)  # by tenant and block
        self.sightings = defaultdict(lambda: defaultdict(list))  # likewise, and then by name
        for op in self.ops.values():
            for block in op["blocks"] if op["kind"] == "offload" else ():
                self.offloads[op["tenant"], block].append(op)
            for at, block, name in self.found(op):
                if name:
                    self.sightings[op["tenant"], block][name].append((op, at))
                if op.verdicts[at] == "s":
                    self.writers[block, name] = op
        self.erasures = defaultdict(list)
        for erasure in self.commands("erase"):
            self.erasures[erasure["words"][1]].append(erasure)
        self.capped = {each["words"][1]: int(each["words"][2]) for each in self.commands("quota")}
        upgrades = [each["end"] for each in self.commands("upgrade") if each["status"] == 0]
        self.upgrading = min((each["t"] for each in self.commands("upgrade")), default=math.inf)
        self.upgraded = min(upgrades, default=math.inf) if self.setup["previous"] else 0

    def commands(self, word):
        unfinished = {"end": math.inf, "status": None}
        return [unfinished | each for each in self.events["command"] if each["words"][0] == word]

    def report(self, op):
        return next(iter(op.reports.values()))

    def found(self, op):
        """The position, the number and the write's name of each block that it stored or hit."""
        for at, verdict in enumerate(op.verdicts):
            if verdict in "sh":
                yield at, op["blocks"][at], self.report(op)["names"][at]

    def origins(self, op, block, name):
        """The offloads that may have made the write that this operation found."""
        if (block, name) in self.writers:
            return [self.writers[block, name]]
        return [
            write
            for write in self.offloads[op["tenant"], block]
            if write.began < op.first_done and write.verdict(block) in ("" if name else "s")
        ]

    def faults_between(self, start, end):
        return [f for f in self.faults if f["t"] <= end and start <= self.healed(f) + RECOVERY_S]

    def healed(self, fault):
        """A node that was evicted is back only once etcd is."""
        outages = (f for f in self.faults if f["what"] == "kill etcd" and fault["nodes"])
        return max([fault["end"], *(f["end"] for f in outages if f["t"] < fault["end"] + 2)])

    def is_calm(self, start, end, replica=None):
        faults = self.faults_between(start, end)
        return not any(f["nodes"] or f["replica"] == replica is not None for f in faults)

    def stalled(self, start, end):
        stalls = (s for s in self.events["stall"] if s["start"] <= end and start <= s["t"] + 1)
        return any(stall["t"] - stall["start"] > 0.5 for stall in stalls if stall["of"] == "core")

    def expiry(self, tenant, block, name, before):
        """The latest time at which the write expires, by the calls that ended before then."""
        ends = (
            op.first_done + life_of(op)
            for op, _ in self.sightings[tenant, block].get(name, ())
            if op.first_done < before
        )
        return min(ends, default=math.inf)

    def is_old(self, op):
        return bool(self.setup["previous"]) and op["replica"] == OLD_REPLICA

    def earliest_end(self, offload):
        """Of the writes that it has stored."""
        life_s = life_of(offload)  # docs/promises.md says how early they may go
        return offload.began + max(0.995 * life_s, life_s - 10) - self.setup["skew_s"]

    def shorteners(self, tenant, block, write):
        """Only a replica of release 0.11 shortens, and only until the upgrade. Even a call that
        failed may have had its effect."""
        later = (op for op in self.offloads[tenant, block] if op.ended >= write.began)
        return [op for op in later if self.is_old(op) and op.began < self.upgraded]

    def may_have_ended(self, tenant, block, write, t):
        """By an expiry or an erasure."""
        if any(self.earliest_end(op) < t for op in [write, *self.shorteners(tenant, block, write)]):
            return True
        for erasure in self.erasures[tenant]:
            faults = self.faults_between(erasure["t"], erasure["end"]) if erasure["status"] else []
            heard = max([erasure["end"], *(fault["end"] + RECOVERY_S for fault in faults)])
            if erasure["t"] < t and write.began < heard:
                return True
        return False

    def promise(self, read, block, name):
        """Why this read must find that write, or None if it need not."""
        tenant, write = read["tenant"], self.writers.get((block, name))
        seen = [s for s in self.sightings[tenant, block].get(name, ()) if s[0].ended < read.began]
        if not write or write.ended > read.began:
            return None
        why, since = "saved", write
        if self.setup["evicts"] or tenant in self.capped:
            retainers = [
                op
                for op, at in seen
                if self.report(op)["retained"][at]
                and read.ended < op.began + op["terms"].get("retain_s", 0)
            ]
            if not retainers:
                return None
            why, since = "retained", retainers[-1]
        if self.may_have_ended(tenant, block, write, read.ended):
            return None
        present = self.faults_between(read.began, read.ended)
        if any(fault["replica"] == read["replica"] for fault in present):
            return None
        away = [fault for fault in present if fault["nodes"]]
        past = [f for f in self.faults if f["nodes"] and since.began < f["t"] + 1 < read.ended + 1]
        if since is not write and any(fault["t"] < since.ended + SPREAD_S for fault in past):
            return None
        # A quota can fill a tenant's share of the drives, and then only memory keeps the promise.
        on_disk = math.inf if tenant in self.capped else since.ended + ON_DISK_S
        losses = [f for f in past if f["loses"] == "all" or (f["loses"] and f["t"] < on_disk)]
        if not away and not losses:
            return why
        pairings = [op for op, _ in seen if op["terms"].get("copies") == 2]
        if pairings and self.spares_a_copy(pairings[0], read, away, losses):
            return f"{why} with two copies"
        return None

    def spares_a_copy(self, pairing, read, away, losses):
        def is_made_good(fault):
            times = (event["t"] for event in self.events["made_good"])
            return any(fault["t"] < t < min(fault["end"], read.began) for t in times)

        if any(read.began < noticed(fault) for fault in away):
            return False
        for fault in [*away, *losses]:
            beside = self.faults_between(fault["t"], min(fault["end"] + RECOVERY_S, read.ended))
            if len({rack for f in beside if not is_made_good(f) for rack in f["racks"]}) > 1:
                return False
        return True
