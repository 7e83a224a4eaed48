"""The promises that need a run's whole history: which write a hit may be, and when one may miss."""

from collections import Counter, defaultdict
from math import inf

from kvpact import Kind, Reason, Verdict
from kvpact.keys.forms import hash_of, stamp_of
from simulation.checks import Violation, showing
from simulation.excuses import Excuses
from simulation.history import Write, block_of, scope_of
from simulation.places import both_nodes_of, nodes_of

ROOMY_BLOCKS = 4000  # no run retains a third as many
IN_STEP_S = 0.5  # ranks this close together cannot be late for each other


class Audit:
    def __init__(self, history, setup):
        self._history = history
        self._deliveries = history.deliveries
        self._excuses = Excuses(history, setup)
        self._is_roomy = setup.capacity_blocks >= ROOMY_BLOCKS
        self._writes = defaultdict(list)  # by plain key or by hash, in the order meant
        for operation in history.operations:
            if operation.kind is Kind.OFFLOAD and operation.calls:
                for position, key in enumerate(operation.keys):
                    self._writes[hash_of(key)].append(Write(operation, position))

    def run(self):
        self._check_hits_were_stored()
        stored = Counter(
            (_scope(write.operation), block_of(write.key))
            for writes in self._writes.values()
            for write in writes
            if write.stored
        )
        self._history.counts["blocks stored twice"] = sum(n > 1 for n in stored.values())
        for operation in self._history.operations:
            if operation.first and operation.unanimous and _one_generation(operation):
                with showing(operation):
                    self._check_answers(operation)
                    self._excuses.terms.check(operation)
                    self._check_retains(operation)

    def _check_hits_were_stored(self):
        for (reload, _), write in self._history.hits.items():
            offload = write.operation
            if offload.first is None and offload.unanimous:
                continue  # every rank died or was left undecided before it could report
            if not write.stored:
                raise Violation(
                    "one write", f"{reload} got {write}, which is {write.verdict}", reload
                )
            if _scope(offload) != _scope(reload):
                detail = f"{reload} got {write} of another generation"
                raise Violation("no old weights", detail, reload)

    def _check_answers(self, operation):
        done = operation.first.completion
        answers = zip(operation.keys, done.verdicts, done.reasons, done.exact_keys, strict=True)
        for key, verdict, reason, exact_key in answers:
            if verdict is Verdict.HIT and operation.kind is not Kind.RELOAD:
                self._check_present(operation, exact_key)
            elif operation.kind is Kind.MATCH:
                self._check_whole_prefix(operation)
                break
            elif reason in (Reason.OVERLOADED, Reason.DEADLINE):
                break
            elif verdict is Verdict.MISS and (
                reason is Reason.ABSENT or self._undisturbed(operation)
            ):
                check = self._check_exact_miss if stamp_of(key) else self._check_may_be_gone
                check(operation, key, reason)
            elif verdict is Verdict.STORED and self._undisturbed(operation):
                self._check_may_be_gone(operation, key, "absent for an offload")

    def _check_retains(self, operation):
        """With room to spare and no fault, a block is retained if that was asked for."""
        if not (self._is_roomy and operation.terms.get("retain_s")):
            return
        history, done = self._history, operation.first.completion
        is_limited = operation.deadline_s is not None or operation.tenant in history.quotas
        if is_limited or not self._undisturbed(operation):
            return
        for key, is_retained in zip(done.exact_keys, done.retained, strict=True):
            if write := key and history.named.get(stamp_of(key)):
                history.counts["retentions judged"] += 1
                if not (
                    is_retained
                    or self._excuses.terms.may_have_ended(write, operation.ended_s)
                    or self._may_lack_its_second(write, operation)
                    or self._excuses.sick_drive_on(self._homes(write, operation), operation)
                ):
                    raise Violation("retained", f"{operation} does not retain {write}")

    def _homes(self, write, operation):
        if self._is_pair(write, operation):
            return both_nodes_of(write.key, write.operation)
        return nodes_of(operation)

    def _is_pair(self, write, operation):
        is_pair = write.operation.terms.get("copies") == 2
        return is_pair or self._excuses.terms.has_two_copies(write, operation)

    def _may_lack_its_second(self, write, operation):
        """A pair is retained only if its second agrees, so that is one of the operation's nodes."""
        return self._is_pair(write, operation) and self._excuses.fault_on(
            both_nodes_of(write.key, write.operation), operation.began_s, operation.ended_s
        )

    def _check_present(self, operation, key):
        """The hit's exact key names a stored write, or one that no rank lived to report."""
        weights, named = operation.first.weights, self._history.named.get(stamp_of(key))
        if not any(
            (write == named or (not named and write.verdict is None))
            and write.operation.unanimous
            and write.operation.tenant == operation.tenant
            and write.operation.calls[0].weights == weights
            and write.operation.began_s < operation.first.ended_s
            for write in self._writes[hash_of(key)]
        ):
            raise Violation(
                "one write", f"{operation} hit a write of {hash_of(key)} that was never stored"
            )

    def _check_exact_miss(self, reader, key, reason):
        """An exact key proves its verdict, so neither a rival nor a lost verdict is an excuse."""
        write = self._history.named.get(stamp_of(key))
        if write and block_of(write.key) == block_of(key):  # and not the place of a copy
            wholes = self._deliveries.of(write)
            if not any(self._excuses.gone(whole, reader) for whole in wholes):
                detail = f"{write} is {reason} at {reader.first.ended_s:.4f} s, in {reader}"
                raise Violation("saved means readable", detail)
            self._history.counts["misses of exact keys judged"] += 1

    def _check_may_be_gone(self, reader, key, reason):
        excuses, ended_s = self._excuses, reader.first.ended_s
        for write in self._stored(_scope(reader), key):
            if write.operation.first.ended_s < reader.began_s and not any(
                excuses.lost(whole, reader)
                or (reason is not Reason.ABSENT and excuses.hidden(whole, reader))
                for whole in self._deliveries.of(write)
            ):
                detail = f"{write} is {reason} at {ended_s:.4f} s, in {reader}"
                raise Violation("saved means readable", detail)
        self._history.counts["misses judged"] += 1

    def _check_whole_prefix(self, match):
        """A match finds all that an earlier offload made part of a stored prefix, also
        if it continues a match that found less."""
        done, start = match.first.completion, len(match.chain) - len(match.keys)
        if not done.end.placed or Reason.DEADLINE in done.reasons or self._excuses.touched(match):
            return
        self._history.counts["continued matches judged" if start else "matches judged"] += 1
        missed = start + done.leading_hits
        makers = [
            offload
            for offload, _ in self._writes[match.chain[missed]]
            for length, known_s in [_stored_prefix(offload)]
            if length > missed and known_s < match.began_s
            if _scope(offload) == _scope(match)
        ]
        if makers:
            offload = max(makers, key=_began_s)
            blocks, from_s = match.chain[: missed + 1], _began_s(offload)
            if not any(self._may_stop(match, block, from_s) for block in blocks):
                detail = f"{match} finds {missed} blocks, though {offload} made them more"
                raise Violation("saved means readable", detail)
            self._history.counts["short matches excused"] += 1

    def _may_stop(self, match, block, from_s):
        """Whether a stored write of this block, or an executor's copy of one, may be out of reach.
        A walk finds a block only by way of those before it, so their loss counts too. The
        prefix was found or stored after `from_s`, so nothing that was gone before is part of it."""
        excuses, generation = self._excuses, match.first.completion.generation
        stored = [
            whole
            for write in self._writes[block]
            if write.operation.tenant == match.tenant and (write.verdict is None or write.stored)
            if any(call.generation == generation for call in write.operation.calls.values())
            for whole in self._deliveries.of(write)
        ]
        if stored:
            wholes = self._deliveries.at_any_place(stored[0])
            stored += [whole for whole in wholes if not whole.delivery.shipment.operations]
        return any(
            excuses.second_has_ended(whole, match, from_s)
            if excuses.surely_gone(whole, from_s)
            else excuses.lost(whole, match) or excuses.hidden(whole, match)
            for whole in stored
        )

    def _stored(self, generation, key):
        return [
            write
            for write in self._writes[hash_of(key)]
            if write.stored
            and block_of(write.key) == block_of(key)
            and _scope(write.operation) == generation
        ]

    def _undisturbed(self, reader):
        """Whether nothing but what became of the block can explain a miss."""
        calls = reader.calls.values()
        return (
            not self._excuses.touched(reader)
            and reader.joined_s - reader.began_s < IN_STEP_S
            and not any(call.cancelled for call in calls)
        )


def _stored_prefix(operation):
    """How many of its chain's blocks this operation and those before it found or stored, and when
    that was known."""
    if operation.first is None:
        return 0, inf
    start = len(operation.chain) - len(operation.keys)
    length, known_s = _stored_prefix(operation.basis) if operation.basis else (0, 0.0)
    if length < start:
        return length, known_s
    done = operation.first.completion
    are_there = [
        ok or why is Reason.OUTLASTS for ok, why in zip(done.ok, done.reasons, strict=True)
    ]
    return start + (*are_there, False).index(False), max(known_s, operation.first.ended_s)


def _began_s(operation):
    """When the calls on its chain began."""
    return _began_s(operation.basis) if operation.basis else operation.began_s


def _scope(operation):
    return scope_of(operation.first.completion.generation, operation.tenant)


def _one_generation(operation):
    calls = operation.calls.values()
    return len({(call.weights, call.generation) for call in calls}) == 1
