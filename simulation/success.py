"""Promise 7: work succeeds, unless a fault touched its own ranks, links or nodes. Work with a
deadline ends by then, and may lack what had not come.

A miss that is `absent`, or behind a rival's write or a damaged one, is an answer and no failure.
Promise 2 says when those may come: see `audit.py`.
"""

from math import inf

from kvpact import Kind, Pressure, Reason
from kvpact.keys.forms import hash_of
from kvpact.node.index.pins import MOST_SHARE
from simulation.checks import PEER_TIMEOUT_S, Violation
from simulation.excuses import FLOOR_SHARE, Excuses
from simulation.history import Write
from simulation.places import nodes_of
from simulation.process import WAKE_S
from simulation.terms import life_s
from simulation.wrong_clocks import AGREED_S

IN_TIME_S = 0.9 * PEER_TIMEOUT_S  # the rest is for the messages that say a call was made
STUCK_RIVAL_S = 10.0  # for which a write without a verdict may keep others from storing its block
AGREEMENT_HOPS = 6  # two to pair a label, and then a vote, an entry, its receipt and the commit
DEADLINE_SLACK_S = 0.015
CLOCK_STEP_S = 1e-6
BLOCKS_A_DRIVE = 2  # that it may be reading and writing, however little memory its node has

_ANSWERS = {None, Reason.ABSENT, Reason.RIVAL_WRITE, Reason.CHECKSUM}
_OF_AN_ENDED_WRITE = {Reason.INCOMPLETE_WRITE, Reason.NO_SECOND_COPY}
_PRESSURES = {"overloaded", "refused: overloaded", "refused: queue_full"}


class Success:
    def __init__(self, history, setup):
        self._history = history
        self._setup = setup
        self._excuses = Excuses(history, setup)
        self._most_retained = MOST_SHARE * setup.capacity_blocks

    def check(self, operations):
        for operation in operations:
            if operation.first and _in_step(operation):
                self._check(operation)

    def _check(self, operation):
        counts = self._history.counts
        if operation.deadline_s is not None and operation.unanimous:
            self._check_deadline(operation)
        causes = set(self._causes(operation))
        if not causes:
            counts["work that succeeded"] += 1
        elif causes <= _PRESSURES and self._overloaded(operation):
            counts["work shed or refused in an overload"] += 1
        elif self._excuses.touched(operation) and str(Reason.CLOCK) not in causes:
            counts["failed work that a fault touched"] += 1
        else:
            self.fail(operation, causes)

    def _check_deadline(self, operation):
        """Whatever the store does. Only a fault among the ranks may delay the agreement."""
        span = operation.began_s, operation.ended_s
        if self._excuses.fault_among(operation.replica, set(), *span):
            return
        self._history.counts["deadlines judged"] += 1
        round_s = AGREEMENT_HOPS * (self._setup.delay_s + WAKE_S) + DEADLINE_SLACK_S
        for call in operation.calls.values():
            late_s = call.ended_s - call.rank.poll_lag_s - operation.joined_s - operation.deadline_s
            if late_s > round_s:
                self.miss_deadline(operation, f"{call.rank.name} reports {late_s:.3f} s after it")
            reasons = call.completion.reasons
            cut_match = operation.kind is Kind.MATCH and Reason.DEADLINE in reasons
            if cut_match and not call.completion.end.placed:
                self.miss_deadline(operation, "its keys cannot be used")
            cut = reasons.index(Reason.DEADLINE) if Reason.DEADLINE in reasons else len(reasons)
            if operation.kind is Kind.RELOAD and any(call.ok[cut:]):
                self.miss_deadline(operation, "the hits are not the leading blocks")

    def miss_deadline(self, operation, detail):
        raise Violation("deadline", f"{detail}, in {operation}", operation)

    def fail(self, operation, causes):
        cause = ", ".join(sorted(causes))
        detail = f"{cause} at {operation.first.ended_s:.4f} s with no fault, in {operation}"
        raise Violation("work succeeds", detail, operation)

    def _overloaded(self, operation):
        spans = self._history.overloads
        return any(
            from_s <= operation.ended_s and operation.began_s < to_s for from_s, to_s in spans
        )

    def _causes(self, operation):
        """Why it was refused, shed or failed, less what the load or a rival accounts for."""
        if refused := [call for call in operation.calls.values() if not call.accepted]:
            if not any(map(self._may_refuse, refused)):
                yield f"refused: {refused[0].completion.pressure}"
            return
        # One rank may name a cause, and another its consequence.
        by_rank = {call.completion.reasons for call in operation.calls.values() if call.completion}
        for position, reasons in enumerate(zip(*by_rank, strict=True)):
            if not any(self._accounts_for(reason, operation, position) for reason in reasons):
                yield from map(str, {Reason.OVERLOADED}.intersection(reasons) or reasons)

    def _accounts_for(self, reason, operation, position):
        if reason is Reason.DEADLINE and operation.deadline_s is not None:
            waited_s = operation.first.ended_s - operation.began_s
            return waited_s >= operation.deadline_s - CLOCK_STEP_S or self._foreseen(operation)
        if reason is Reason.OUTLASTS:  # an answer, which `terms.py` judges
            return True
        if reason is None or operation.kind is not Kind.OFFLOAD:
            return reason in _ANSWERS
        if reason is Reason.CLOCK:
            excuses = self._excuses
            # For one with no expiry, that is the open bug K1311.
            meets_expiry = life_s(operation) < inf or excuses.terms.may_find_expiring(operation)
            is_in_doubt = excuses.doubt_s(operation) > AGREED_S
            return meets_expiry and (is_in_doubt or excuses.lacks_witnesses(operation))
        if reason is Reason.CANCELLED:  # by a vote that came after an erasure
            return self._excuses.terms.meets_erasure(operation, operation.ended_s)
        if reason is Reason.RIVAL_WRITE:
            return self._rival_is_stuck(Write(operation, position), operation, set())
        if reason in _OF_AN_ENDED_WRITE and self._may_have_ended(Write(operation, position)):
            return True
        return reason in (Reason.STORE_FULL, Reason.NO_SECOND_COPY) and (
            self._excuses.may_be_at_quota(operation, operation.ended_s)
            or self._overfills(operation)
        )

    def _may_have_ended(self, write):
        """It, or an earlier write of its block, may expire or be erased meanwhile."""
        offload, terms = write.operation, self._excuses.terms
        return terms.may_have_ended(write, offload.ended_s) or terms.expires_during(write)

    def _foreseen(self, operation):
        """A node may know beforehand that the time will not do, but only where links have a limit.
        A hasty run's turns of a few bytes are one."""
        said_s = self._history.deliveries.too_late_s[operation.replica]
        limited = self._setup.capped or self._setup.hasty
        return limited and any(operation.began_s <= s <= operation.first.ended_s for s in said_s)

    def _may_refuse(self, call):
        operation, pressure = call.operation, call.completion.pressure
        if pressure is Pressure.QUEUE_FULL:
            limit = self._setup.max_queued_blocks
            return limit is not None and call.queued_blocks + len(operation.keys) > limit
        if operation.generation not in (None, call.generation):
            return pressure is Pressure.WRONG_GENERATION
        if not (match := operation.match and operation.match.calls[call.rank.index]):
            return False
        if pressure is Pressure.NOT_PLACED:  # the match is judged by itself
            return not match.completion.end.placed
        return pressure is Pressure.WRONG_GENERATION and match.switches != call.switches

    def _rival_is_stuck(self, write, victim, passed):
        """Whether a complete write of the block was waiting for a verdict that was held up, and
        had not yet waited for as long as promise 2 allows."""
        return any(
            rival.since_s < victim.first.ended_s
            and victim.began_s < min(rival.delivery.verdict_s, rival.since_s + STUCK_RIVAL_S)
            and self._held_up(rival.delivery, victim, passed)
            for rival in self._history.deliveries.of_key(hash_of(write.key))
        )

    def _held_up(self, delivery, victim, passed):
        """By a fault, by a rank that is out of step, or by a rival that is held up in turn."""
        offloads = delivery.shipment.operations
        if victim in offloads or delivery in passed:
            return False
        passed.add(delivery)
        nodes = {delivery.node.host}.union(*(nodes_of(o) for o in offloads if o.first))
        span = delivery.began_s, victim.first.ended_s
        return (
            not all(map(_in_step, offloads))
            or self._excuses.fault_among(delivery.shipment.replica, nodes, *span)
            or any(
                self._rival_is_stuck(Write(offload, position), victim, passed)
                for offload in offloads
                for position in range(len(offload.keys))
            )
        )

    def _overfills(self, offload):
        """Whether one of its nodes was asked to hold more than it can. It may not evict the writes
        that lack a verdict, the blocks that are being read or are retained, or the newest."""
        history, began_s, ended_s = self._history, offload.began_s, offload.first.ended_s
        deliveries = history.deliveries
        room = (1 - FLOOR_SHARE) * self._setup.capacity_blocks
        room -= self._setup.drives * BLOCKS_A_DRIVE
        busy = sum(
            len(other.keys)
            for other in history.operations
            if other.kind in (Kind.OFFLOAD, Kind.RELOAD)
            and other.began_s < ended_s
            and other.ended_s > began_s
        )
        room -= min(self._excuses.terms.retained_blocks(began_s, ended_s), self._most_retained)
        for host in nodes_of(offload):
            # The newest tenth may begin anywhere in an offload, whose blocks are all equally new.
            sizes = (len(d.shards) for d in deliveries.on_host(host) if d.began_s < ended_s)
            unsettled = deliveries.unsettled_blocks(host, began_s, ended_s)
            unsettled += deliveries.copied_blocks(host, began_s, ended_s)
            if busy + unsettled + max(sizes, default=0) > room:
                return True
        return False


def _in_step(operation):
    """Whether all ranks made the call in time and under one generation, and left it to run."""
    calls = operation.calls.values()
    return (
        len(calls) == operation.replica.size
        and operation.joined_s - operation.began_s < IN_TIME_S
        and not any(call.cancelled or call.sabotaged or call.early for call in calls)
        and len({(call.weights, call.generation) for call in calls}) == 1
        and all(call.generation for call in calls)
    )
