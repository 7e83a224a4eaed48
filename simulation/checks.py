"""The promises that can be judged as each rank reports. `audit.py` has the rest."""

from collections import Counter, defaultdict
from contextlib import contextmanager
from math import inf

from kvpact import Kind, Reason, Verdict
from kvpact.keys.forms import hash_of, stamp_of
from simulation.history import Write, block_of, scope_of

COMPLETION_BOUND_S = 2.0
PEER_TIMEOUT_S = 1.0
MAX_LOG_ENTRIES = 500
MIN_CALLS_TO_JUDGE_WAITING = 10

_POSSIBLE = {
    Kind.OFFLOAD: {Verdict.STORED, Verdict.HIT, Verdict.FAILED},
    Kind.RELOAD: {Verdict.HIT, Verdict.MISS},
    Kind.MATCH: {Verdict.HIT, Verdict.MISS},
    Kind.LOOKUP: {Verdict.HIT, Verdict.MISS},
}


class Violation(AssertionError):
    def __init__(self, promise, detail, operation=None):
        super().__init__(f"{promise}: {detail}")
        self.promise = promise
        self.operation = operation  # that showed it, if one did


@contextmanager
def showing(operation):
    """A violation that is found meanwhile is this operation's."""
    try:
        yield
    except Violation as violation:
        violation.operation = operation
        raise


def majority(size):
    return size // 2 + 1


def _due_s(call):
    """From when a call is timed. A peer that is late, but not too late, is a fault that ends when
    it makes the call, with whatever keys."""
    same_id = call.operation.same_id or [call.operation]
    made_s = (other.submitted_s for operation in same_id for other in operation.calls.values())
    return max(at_s for at_s in made_s if at_s <= call.submitted_s + PEER_TIMEOUT_S)


class Checks:
    def __init__(self, clock, history):
        self.last_fault_s = defaultdict(float)  # by replica: of its own ranks, or of a node
        self.impaired_until_s = defaultdict(float)  # by rank: it may not reach its peers
        self.throttled_until_s = 0.0  # bytes may take their time
        self._clock = clock
        self._history = history
        self._able_since_s = defaultdict(lambda: inf)  # by rank: to talk with a majority
        self._calls = defaultdict(lambda: [0, 0])  # by name: made, and those that gave up the core

    def fail(self, promise, detail, operation=None):
        raise Violation(promise, f"at {self._clock.now:.4f} s, {detail}", operation)

    def require(self, condition, promise, detail, operation=None):
        if not condition:
            self.fail(promise, detail, operation)

    def report(self, call):
        """Judge a completion or a refusal, while its slots are still as the executor left them."""
        with showing(call.operation):
            self._report(call)

    def _report(self, call):
        operation, done, counts = call.operation, call.completion, self._history.counts
        verdicts = call.verdicts
        self._clock.note(call.rank.name, "reports", operation.number, done)
        if len(verdicts) != len(operation.keys) or done.op_id != operation.op_id:
            self.fail("one outcome", f"{done} does not fit {operation}")
        # The scheduler's own delay does not count.
        self._time(call, min(call.rank.results_s, call.ready_s))
        if Verdict.UNDECIDED in verdicts:
            counts["undecided"] += 1
            self._check_undecided(call)
            return
        if set(verdicts) - _POSSIBLE[operation.kind]:
            self.fail("one outcome", f"{done} cannot end {operation}")
        first = operation.first = operation.first or call
        if verdicts != first.verdicts:
            names = f"{first.rank.name} and {call.rank.name}"
            self.fail("one outcome", f"{names} report {first.completion} and {done}: {operation}")
        if operation.terms and done.retained != first.completion.retained:
            self.fail("one outcome", f"ranks differ in what {operation} has retained")
        reasons = done.reasons
        for (verdict, reason), blocks in Counter(zip(verdicts, reasons, strict=True)).items():
            counts[f"{verdict}: {reason}" if reason else str(verdict)] += blocks
        if Reason.CHECKSUM in reasons and not self._history.corrupted:
            self.fail("one write", f"{operation} was sent bytes that are not its write's")
        if operation.kind is Kind.MATCH:
            self._check_match(call)
        self._check_exact_keys(call)
        if any(call.ok):
            self._check_positive(call)

    def _check_exact_keys(self, call):
        operation, done = call.operation, call.completion
        exact_keys = done.exact_keys
        if exact_keys != operation.first.completion.exact_keys:
            self.fail("one outcome", f"ranks are given different exact keys by {operation}")
        if call is not operation.first:
            return
        is_match, scope = operation.kind is Kind.MATCH, scope_of(done.generation, operation.tenant)
        keys = done.keys if is_match else operation.keys
        for key, exact, ok in zip(keys, exact_keys, call.ok, strict=True):
            if ok != (exact is not None) or (is_match and bool(stamp_of(key)) != ok):
                self.fail("one outcome", f"the exact keys of {operation} do not fit {done}")
            if not ok:
                continue
            if not stamp_of(exact) or hash_of(exact) != hash_of(key):
                self.fail("one write", f"{operation} gives an exact key that names no write of it")
            if operation.kind is not Kind.OFFLOAD and stamp_of(key) not in (0, stamp_of(exact)):
                self.fail("one write", f"{operation} hits another write than its exact key's")
            if exact not in (known := self._history.exact_keys[scope, block_of(exact)]):
                known.append(exact)
            self._check_not_revoked(operation, stamp_of(exact))
        for position, verdict in enumerate(call.verdicts):
            if verdict is Verdict.STORED:
                self._name(exact_keys[position], Write(operation, position))

    def _check_not_revoked(self, operation, stamp):
        revoked, write = self._history.revoked, self._history.named.get(stamp)
        for subject in (operation.first.completion.generation, write and write.operation):
            if subject in revoked and revoked[subject][1] <= operation.began_s:
                self.fail("revoked", f"{operation} succeeds, though {subject} was revoked")

    def _name(self, exact_key, write):
        """A stamp names one write, and a write keeps its stamp wherever it is copied to."""
        stamp, history = stamp_of(exact_key), self._history
        if (named := history.named.setdefault(stamp, write)) != write:
            self.fail("one write", f"the exact key of {named} stands for {write} too")
        if history.stamps.setdefault(write, stamp) != stamp:
            self.fail("one write", f"{write} has two stamps")

    def _check_match(self, call):
        operation, done = call.operation, call.completion
        if done.keys != operation.first.completion.keys:
            self.fail("one outcome", f"ranks are given different keys by {operation}")
        if tuple(map(hash_of, done.keys)) != operation.keys or any(call.ok[done.leading_hits :]):
            self.fail("one outcome", f"{done} does not fit {operation}")

    def _check_undecided(self, call):
        rank, replica = call.rank, call.operation.replica
        self.require(not any(call.ok), "undecided", f"{call} is ok")
        self.require(rank.machine.size < replica.size, "undecided", f"{call} is on one machine")
        if not rank.closing:  # a machine counts in full while any of its ranks is left
            epochs, size = rank.rosters[max(call.epochs_before - 1, 0) :], replica.size
            left = (replica.sharing_with(replica.survivors(roster)) for roster in epochs)
            alive = min(map(len, left), default=size)
            self.require(alive < majority(size), "undecided", f"{alive} are alive for {call}")

    def _check_positive(self, call):
        operation, first = call.operation, call.operation.first
        if not operation.unanimous:
            self.fail("one outcome", f"{call.rank.name} reports {call}, which a rank did not make")
        if (
            any(other.weights != call.weights for other in operation.calls.values())
            or call.completion.generation != first.completion.generation
        ):
            self.fail("no old weights", f"ranks differ in {list(operation.calls.values())}")
        if operation.kind is Kind.RELOAD:
            for position, ok in enumerate(call.ok):
                if ok:
                    self._check_hit(call, position)

    def _check_hit(self, call, position):
        rank, operation = call.rank, call.operation
        data = rank.slots.read(call.slots[position])
        write = self._history.write_in(data)
        if (
            write is None
            or data != write.slot(rank.shards, len(data))
            or hash_of(write.key) != hash_of(operation.keys[position])
        ):
            self.fail("one write", f"{rank.name} got {data[:16]} at {position} of {operation}")
        first = self._history.hits.setdefault((operation, position), write)
        if first != write:
            self.fail("one write", f"{operation} mixes {first} and {write}")
        self._name(call.completion.exact_keys[position], write)
        if write.operation.tenant != operation.tenant:
            self.fail("tenants", f"{operation} got {write} of another tenant")
        if any(source.weights != call.weights for source in write.operation.calls.values()):
            self.fail("no old weights", f"{call} got {write} of other weights")

    def count_call(self, name, gave_up_core):
        tally = self._calls[name]
        tally[0] += 1
        tally[1] += gave_up_core

    def check_waiting(self):
        """The kernel counts each time that a thread blocks, and being preempted does not count.
        A page fault may block too, so only a call that mostly blocks is judged to wait."""
        for name, (made, blocked) in self._calls.items():
            if made >= MIN_CALLS_TO_JUDGE_WAITING and 2 * blocked > made:
                self.fail("no waiting", f"{blocked} of {made} calls of {name} blocked")

    def watch(self, replica):
        """Time the open calls of each rank that can talk with a majority, and bound the logs."""
        now = self._clock.now
        for rank in replica.ranks:
            since_s = self._reaches_majority_s(rank)
            if since_s > now:
                self._able_since_s[rank] = inf
                continue
            if rank.executor.log_entries >= MAX_LOG_ENTRIES:
                self.fail("bounded state", f"{rank.name} has {rank.executor.log_entries} entries")
            if self._able_since_s[rank] == inf:
                self._able_since_s[rank] = since_s
            # `close` may wait for a node. Another thread could take the completions meanwhile.
            for submission, call in rank.calls.items() if rank.closing else ():
                if submission._codes:
                    call.ready_s = min(call.ready_s, rank.results_s)
            waiting = (call for call in rank.calls.values() if call.ready_s == inf)
            if call := next(waiting, None):  # the others are timed as they end
                self._time(call, now - rank.poll_lag_s)

    def _reaches_majority_s(self, rank):
        """From when the rank can talk with a majority of its epoch, or has ended that epoch."""
        if not rank.serving:
            return inf
        executor = rank.executor
        since_s = max(self.impaired_until_s[rank], executor.started_s, executor.left_epoch_s)
        if not rank.in_epoch:
            return since_s
        serving = [each for each in rank.replica.survivors(rank.rosters[-1]) if each.serving]
        well_s = sorted(
            max(self.impaired_until_s[each], each.machine.executor.started_s)
            for each in rank.replica.sharing_with(serving)
        )
        needed = majority(rank.replica.size)
        return max(since_s, well_s[needed - 1]) if len(well_s) >= needed else inf

    def _time(self, call, until_s):
        rank = call.rank
        if until_s - call.submitted_s <= self._history.longest_wait_s:
            return  # as most are, whatever they are timed from
        fault_s = max(
            self._able_since_s[rank], self.last_fault_s[rank.replica], self.throttled_until_s
        )
        waited_s = until_s - max(fault_s, _due_s(call) + call.operation.wait_s)
        self._history.longest_wait_s = max(self._history.longest_wait_s, waited_s)
        if waited_s > COMPLETION_BOUND_S:
            self.fail(
                "completion", f"{rank.name} waits {waited_s:.3f} s for {call}", call.operation
            )
