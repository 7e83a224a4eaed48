"""The promises that need a run's whole history: which write a hit may be, and when one may miss."""

from collections import defaultdict
from graphlib import CycleError, TopologicalSorter
from math import inf

from kvpact import Kind, Reason, Verdict
from kvpact.chains import hash_of, is_placed
from simulation.checks import Violation
from simulation.history import Write

VERDICT_PATIENCE_S = 10.0  # a fault this long may keep a verdict from its node
FLOOR_SHARE = 0.1  # of a node's capacity, that is written after a block before it may be evicted
VERDICT_TRIP_S = 0.1  # from the last report to the node, when no fault has struck
IN_STEP_S = 0.5  # ranks this close together cannot be late for each other
AFTERMATH_S = 10.0  # of a fault, in which a node may count as sick


class Audit:
    def __init__(self, history, setup, calm_from_s):
        """From `calm_from_s` all had healed."""
        self._history = history
        self._setup = setup
        self._long_fault = history.longest_fault_s >= VERDICT_PATIENCE_S
        self._calm_from_s = calm_from_s
        self._offloads = [o for o in history.operations if o.kind is Kind.OFFLOAD and o.calls]
        self._has_chains = any(operation.chain for operation in self._offloads)
        self._writes = defaultdict(list)  # by plain key or by hash, in the order meant
        for operation in self._offloads:
            for position, key in enumerate(operation.keys):
                self._writes[hash_of(key)].append(Write(operation, position))

    def run(self):
        self._check_hits_were_stored()
        self._check_order()
        skipped = set()  # later calls like these may fail, with whatever reason
        for operation in self._history.operations:
            call = (operation.replica, operation.kind, operation.keys, operation.label)
            if operation.op_id is None and len(operation.calls) < operation.replica.size:
                skipped.add(call)
            if operation.op_id is None and call in skipped:
                continue
            if operation.first and operation.unanimous and _one_generation(operation):
                self._check_answers(operation)

    def _check_hits_were_stored(self):
        for (reload, _), write in self._history.hits.items():
            offload = write.operation
            if offload.first is None and offload.unanimous:
                continue  # every rank died or was left undecided before it could report
            if not write.stored:
                raise Violation("one write", f"{reload} got {write}, which is {write.verdict}")
            if _generation(offload) != _generation(reload):
                raise Violation("no old weights", f"{reload} got {write} of another generation")

    def _check_order(self):
        """A block's writes must have one order, which agrees with time and with each replica's
        own order, and in which no hit is earlier than a write reported before its reload."""
        reloads = defaultdict(list)
        for (reload, position), write in self._history.hits.items():
            if not is_placed(key := reload.keys[position]):  # those are written once
                reloads[_generation(reload), key].append((reload, write))
        for (generation, key), hits in reloads.items():
            known_s = {w: w.operation.first.ended_s for w in self._stored(generation, key)}
            for reload, write in hits:
                known_s[write] = min(known_s.get(write, inf), reload.first.ended_s)
            if len(known_s) < 2:
                continue
            earlier = {w: [e for e in known_s if _precedes(e, known_s[e], w)] for w in known_s}
            for reload, write in hits:
                began_s = reload.joined_s
                earlier[write] += [e for e in known_s if e != write and known_s[e] < began_s]
            try:
                TopologicalSorter(earlier).prepare()
            except CycleError as error:
                cycle = error.args[1]
                readers = [reload.number for reload, write in hits if write in cycle]
                detail = f"a replaced write of {key} was served: {cycle}, to one of {readers}"
                raise Violation("one write", detail) from None

    def _check_answers(self, operation):
        done = operation.first.completion
        for key, verdict, reason in zip(operation.keys, done.verdicts, done.reasons, strict=True):
            if verdict is Verdict.HIT and operation.kind is not Kind.RELOAD:
                self._check_present(operation, key)
            elif operation.kind is Kind.MATCH:
                self._check_whole_prefix(operation)
                break
            elif reason is Reason.OVERLOADED:
                break
            elif verdict is Verdict.MISS and (
                reason is Reason.ABSENT or self._undisturbed(operation, key)
            ):
                self._check_may_be_gone(operation, key, reason)
            elif (
                verdict is Verdict.STORED
                and operation.if_absent
                and self._undisturbed(operation, key)
            ):
                self._check_may_be_gone(operation, key, "absent for an offload")

    def _check_present(self, operation, key):
        weights = operation.first.weights
        if not any(
            (write.stored or write.verdict is None)
            and write.operation.unanimous
            and write.operation.calls[0].weights == weights
            and write.operation.began_s < operation.first.ended_s
            for write in self._writes[hash_of(key)]
        ):
            raise Violation("one write", f"{operation} hit {key}, which was never stored")

    def _check_may_be_gone(self, reader, key, reason):
        began_s, ended_s = reader.began_s, reader.first.ended_s
        for write in self._stored(_generation(reader), key):
            if write.operation.first.ended_s < began_s and not self._excused(write, key, ended_s):
                detail = f"{write} is {reason} at {ended_s:.4f} s, in {reader}"
                raise Violation("saved means readable", detail)
        self._history.counts["misses judged"] += 1

    def _check_whole_prefix(self, match):
        """A match finds all that an earlier offload made part of a stored prefix."""
        done, first = match.first.completion, match.basis or match
        start = len(match.chain) - len(match.keys)
        if not (self._calm(match) and self._calm(first) and done.end.placed):
            return
        if match.basis and not (match.basis.ok and match.basis.first.completion.end.placed):
            return
        # A node's answer waits for a write in doubt anywhere in the chain, and the walk may not.
        if any(orphaned(w.operation) for block in match.chain for w in self._writes[block]):
            return
        self._history.counts["matches judged"] += 1
        missed = start + done.leading_hits
        for write in self._writes[match.chain[missed]]:
            offload = write.operation
            length, known_s = _stored_prefix(offload)
            if (
                length > missed
                and known_s < first.began_s
                and _generation(offload) == done.generation
            ):
                writes = [w for block in match.chain[: missed + 1] for w in self._writes[block]]
                until_s = match.first.ended_s
                if not any(self._excused(w, w.key, until_s) for w in writes):
                    detail = f"{match} finds {missed} blocks, though {offload} made them {length}"
                    raise Violation("saved means readable", detail)

    def _excused(self, write, key, until_s):
        """Whether the contract lets the store lose this write by then."""
        history, from_s = self._history, write.operation.began_s
        return (
            hash_of(key) in history.corrupted
            or self._long_fault
            or any(
                down_s < until_s and from_s < up_s and self._dies_with_node(key, down_s, up_s)
                for down_s, up_s in history.node_deaths
            )
            or any(
                orphaned(rival.operation) and rival.operation.began_s < until_s
                for rival in self._writes[hash_of(key)]
                if rival.operation.ended_s + AFTERMATH_S > from_s  # its slices may come late
            )
            or self._may_be_evicted(write, until_s)
        )

    def _dies_with_node(self, key, down_s, up_s):
        """A data directory keeps a block unless a write of it may have lacked its verdict."""
        if not self._setup.durable or is_placed(key):  # the executors' copies are unseen
            return True
        faults = [span for span in self._history.disturbances if span[0] < down_s]
        return any(
            offload.began_s < up_s
            and (
                offload.ended_s + VERDICT_TRIP_S > down_s
                or any(from_s < offload.ended_s + VERDICT_TRIP_S for from_s, _ in faults)
            )
            for offload, _ in self._writes[key]
        )

    def _may_be_evicted(self, write, until_s):
        """Counts all that was offered, on any node and whatever became of it."""
        from_s = write.operation.began_s
        if not self._history.evicted or self._has_chains:  # the executors' copies are unseen
            return self._history.evicted
        offered = [o for o in self._offloads if o.began_s < until_s]
        blocks_since = sum(len(o.keys) for o in offered if o.ended_s > from_s) - 1
        return blocks_since >= FLOOR_SHARE * self._setup.capacity_blocks

    def _stored(self, generation, key):
        return [
            write
            for write in self._writes[hash_of(key)]
            if write.stored and write.key == key and _generation(write.operation) == generation
        ]

    def _undisturbed(self, reader, key):
        """Whether nothing but a lost block can explain a miss."""
        calls = reader.calls.values()
        return (
            self._calm(reader)
            and reader.joined_s - reader.began_s < IN_STEP_S
            and reader.op_id is not None
            and not any(call.cancelled for call in calls)
            and not any(
                rival.operation.may_be_whole
                and rival.operation is not reader
                and rival.operation.began_s < reader.first.ended_s
                and rival.operation.ended_s > reader.began_s
                and not (rival.stored and rival.operation.first.ended_s < reader.began_s)
                for rival in self._writes[hash_of(key)]
            )
        )

    def _calm(self, operation):
        began_s, ended_s = operation.began_s, operation.first.ended_s
        return began_s >= self._calm_from_s or not any(
            from_s < ended_s and began_s < to_s + AFTERMATH_S
            for from_s, to_s in self._history.disturbances
        )


def orphaned(offload):
    """Whether the write may be whole on its node, while no executor that had its verdict lived."""
    witnesses = [
        bool(call.executor.survived and call.completion and not call.completion.undecided)
        for call in offload.calls.values()
        if call.accepted
    ]
    # A rank that shares its shard may fail a call before it has learned the name of the write.
    unaware = offload.replica.world.setup.ranks_a_shard > 1 and not (
        offload.first and any(offload.first.ok)
    )
    return offload.may_be_whole and not (all(witnesses) if unaware else any(witnesses))


def _stored_prefix(operation):
    """How many of its chain's blocks this operation and those before it found or stored, and when
    that was known."""
    if operation.first is None:
        return 0, inf
    start = len(operation.chain) - len(operation.keys)
    length, known_s = _stored_prefix(operation.basis) if operation.basis else (0, 0.0)
    if length < start:
        return length, known_s
    return start + (*operation.first.ok, False).index(False), max(known_s, operation.first.ended_s)


def _generation(operation):
    return operation.first.completion.generation


def _one_generation(operation):
    calls = operation.calls.values()
    return len({(call.weights, call.generation) for call in calls}) == 1


def _precedes(first, known_s, second):
    one, other = first.operation, second.operation
    if one.replica is other.replica and one.number < other.number:
        return True
    # A write is complete no sooner than the last rank sends its slice, if every rank sends one.
    shared = other.replica.world.setup.ranks_a_shard > 1
    return known_s < (other.began_s if shared else other.joined_s) and one is not other
