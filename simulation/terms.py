"""What erasures, quotas, retention, expiry and second copies add to the audit.

A time counts from some moment during its call. Wrong dates may move an expiry as
`wrong_clocks.py` says. A retention goes by its node's timer alone, which can only fall behind."""

from collections import defaultdict
from functools import cache
from math import inf

from kvpact import Kind, Reason, Verdict
from kvpact.keys.forms import hash_of, stamp_of
from kvpact.node.index.pins import ROUNDING
from simulation.checks import Violation
from simulation.history import Write, block_of

TICK_S = 0.01  # to which a drive rounds an expiry


def least_life_s(expire_s):
    """Promise 9 lets a block expire this early."""
    return max(0.995 * expire_s, expire_s - 10)


def life_s(call):
    return inf if (expire_s := call.terms.get("expire_s")) is None else expire_s


class Terms:
    def __init__(self, history):
        self._history = history
        self._early_s, self._late_s = (
            cache(history.clocks.early_s),
            cache(history.clocks.outvoted_s),
        )
        self._writes = defaultdict(list)  # by tenant and hash
        self._gone_s = defaultdict(lambda: inf)  # by stamp
        # By stamp and `block_of`: the calls that have retained that write, or given it two copies.
        self._retainers, self._pairers = defaultdict(list), defaultdict(list)
        for operation in history.operations:
            for position, key in enumerate(operation.keys):
                if operation.kind is Kind.OFFLOAD and operation.calls:
                    self._writes[operation.tenant, hash_of(key)].append(Write(operation, position))
            if operation.terms and operation.first:
                self._note(operation)

    def check(self, operation):
        """None of its hits has expired or been erased, and what it says of their ends is true."""
        done, history = operation.first.completion, self._history
        for verdict, key in zip(done.verdicts, done.exact_keys, strict=True):
            if verdict is Verdict.HIT and (promise := self._ban(stamp_of(key), operation)):
                raise Violation(promise, f"{operation} hits {history.named.get(stamp_of(key))}")
        for stamp in filter(None, map(stamp_of, operation.keys)):
            if promise := self._ban(stamp, operation):
                history.counts[f"reads of {promise} blocks"] += 1
        if life_s(operation) < inf or Reason.OUTLASTS in done.reasons:
            self._check_ends(operation)

    def _check_ends(self, call):
        done, history = call.first.completion, self._history
        for key, exact_key, reason in zip(call.keys, done.exact_keys, done.reasons, strict=True):
            if write := exact_key and history.named.get(stamp_of(exact_key)):
                history.counts["ends judged"] += 1
                if self.earliest_end_s(write) > call.first.ended_s + life_s(call) + self._late_s(
                    call
                ):
                    raise Violation("expired", f"{call} is ok, though {write} ends later")
            elif reason is Reason.OUTLASTS:
                history.counts["longer writes judged"] += 1
                writes = self._writes[call.tenant, hash_of(key)]
                if not any(self._may_outlast(write, call) for write in writes):
                    raise Violation("outlasts", f"no write of {hash_of(key)} outlasts {call}")

    def _may_outlast(self, write, call):
        """A write with the call's own life never does, whichever of the two began first."""
        return (
            write.verdict in (None, Verdict.STORED)
            and write.operation.began_s < call.first.ended_s
            and life_s(write.operation) > life_s(call)
            and self._latest_end_s(write) > call.began_s + life_s(call) - self._late_s(call)
        )

    def earliest_end_s(self, write):
        offload = write.operation
        return offload.began_s + least_life_s(life_s(offload)) - self._early_s(offload) - TICK_S

    def _latest_end_s(self, write):
        """The slices of a call that nobody lived to report may arrive at any time."""
        return self._end_promised_s(write.operation) if write.operation.first else inf

    def _end_promised_s(self, call):
        return call.first.ended_s + life_s(call) + self._late_s(call) + TICK_S

    def may_have_ended(self, write, until_s):
        """By its own expiry or by an erasure. No other call ends it."""
        is_due = self.earliest_end_s(write) < until_s
        return is_due or self.meets_erasure(write.operation, until_s)

    def expires_during(self, write):
        """Whether some write of its block may, while its offload is under way."""
        offload = write.operation
        return any(
            other.verdict is not Verdict.HIT
            and self.earliest_end_s(other) < offload.ended_s
            and self._latest_end_s(other) > offload.began_s
            for other in self._writes[offload.tenant, hash_of(write.key)]
        )

    def may_find_expiring(self, offload):
        writes = [w for key in offload.keys for w in self._writes[offload.tenant, hash_of(key)]]
        return any(life_s(write.operation) < inf for write in writes)

    def retained_blocks(self, from_s, to_s):
        """At most, in this time."""
        lag_s = self._history.clocks.timer_lag_s + TICK_S
        return sum(
            len(each.keys)
            for each in self._history.operations
            if (retain_s := each.terms.get("retain_s"))
            and each.began_s < to_s
            and from_s < each.ended_s + retain_s * (1 + ROUNDING) + lag_s
        )

    def meets_erasure(self, operation, until_s):
        return any(
            began_s < until_s and operation.began_s < confirmed_s
            for began_s, confirmed_s in self._history.erasures[operation.tenant]
        )

    def retained_since_s(self, write, reader):
        """When a retention was asked for that covers the whole read. None if there is none."""
        for promise in reversed(self._before(self._retainers, write, reader)):
            if reader.first.ended_s < promise.began_s + promise.terms["retain_s"] - TICK_S:
                return promise.began_s
        return None

    def has_two_copies(self, write, reader):
        return bool(self._before(self._pairers, write, reader))

    def _before(self, calls, write, reader):
        own = calls.get((self._history.stamps.get(write), block_of(write.key)), ())
        return [call for call in own if call.first.ended_s < reader.began_s]

    def _ban(self, stamp, reader):
        if reader.began_s > self._gone_s[stamp] + self._late_s(reader):
            return "expired"
        write = self._history.named.get(stamp)
        for began_s, confirmed_s in self._history.erasures[reader.tenant]:
            is_earlier = write and write.stored and write.operation.first.ended_s < began_s
            if is_earlier and confirmed_s < reader.began_s:
                return "erased"
        return None

    def _note(self, operation):
        done = operation.first.completion
        for key, is_retained in zip(done.exact_keys, done.retained, strict=True):
            if not key:
                continue
            gone_s = self._end_promised_s(operation)
            self._gone_s[stamp_of(key)] = min(self._gone_s[stamp_of(key)], gone_s)
            if is_retained:
                self._retainers[stamp_of(key), block_of(key)].append(operation)
            if operation.kind is Kind.OFFLOAD and operation.terms.get("copies") == 2:
                self._pairers[stamp_of(key), block_of(key)].append(operation)
