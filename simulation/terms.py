"""What erasures, quotas, retention, expiry and second copies add to the audit.

A time counts from some moment during its call. Nodes that were frozen have clocks that lag, so a
time may also be off by the greatest such lag."""

from collections import defaultdict
from math import inf

from kvpact import Kind, Verdict
from kvpact.keys.forms import hash_of, stamp_of
from kvpact.node.index.pins import ROUNDING
from kvpact.protocol.keeping import with_lead
from simulation.checks import Violation
from simulation.history import block_of

TICK_S = 0.01  # to which a drive rounds an expiry


class Terms:
    def __init__(self, history):
        self._history, self._lag_s = history, history.clock_lag_s + TICK_S
        self._expiring = defaultdict(list)  # offloads, by tenant and hash
        self._gone_s = defaultdict(lambda: inf)  # by stamp
        # By stamp and `block_of`: the calls that have retained that write, or given it two copies.
        self._retainers, self._pairers = defaultdict(list), defaultdict(list)
        for operation in history.operations:
            if operation.terms:
                self._note(operation)

    def check(self, operation):
        """None of its hits has expired or been erased."""
        done, history = operation.first.completion, self._history
        for verdict, key in zip(done.verdicts, done.exact_keys, strict=True):
            if verdict is Verdict.HIT and (promise := self._ban(stamp_of(key), operation)):
                raise Violation(promise, f"{operation} hits {history.named.get(stamp_of(key))}")
        for stamp in filter(None, map(stamp_of, operation.keys)):
            if promise := self._ban(stamp, operation):
                history.counts[f"reads of {promise} blocks"] += 1

    def may_have_ended(self, write, until_s):
        """By an expiry or an erasure. Even an offload that fails may shorten a block's time."""
        offload = write.operation
        return self._meets_erasure(offload, until_s) or any(
            other.began_s + with_lead(other.terms["expire_s"]) - self._lag_s < until_s
            for other in self._expiring[offload.tenant, hash_of(write.key)]
            if other.ended_s >= offload.began_s or not other.ok
        )

    def may_shorten_a_hit(self, write):
        """Whether its block may be stored, and its tenant has given a longer life. No executor can
        tell which blocks an absent node has."""
        offload, name = write.operation, hash_of(write.key)
        others = [
            each
            for each in self._history.operations
            if each.kind is Kind.OFFLOAD and each.tenant == offload.tenant
            if each is not offload and each.began_s < offload.ended_s
        ]
        return any(_life_s(each) > _life_s(offload) for each in others) and any(
            hash_of(key) == name and _may_be_stored(each, position)
            for each in others
            if each.ended_s + _life_s(each) + self._lag_s > offload.began_s
            for position, key in enumerate(each.keys)
        )

    def expires_during(self, write):
        """Whether some write of its block may, while its offload is under way."""
        offload = write.operation
        return any(
            other.began_s + with_lead(expire_s) - self._lag_s < offload.ended_s
            and other.ended_s + expire_s + self._lag_s > offload.began_s
            for other in self._expiring[offload.tenant, hash_of(write.key)]
            for expire_s in [other.terms["expire_s"]]
        )

    def retained_blocks(self, from_s, to_s):
        """At most, in this time."""
        return sum(
            len(each.keys)
            for each in self._history.operations
            if (retain_s := each.terms.get("retain_s"))
            and each.began_s < to_s
            and from_s < each.ended_s + retain_s * (1 + ROUNDING) + self._lag_s
        )

    def _meets_erasure(self, operation, until_s):
        return any(
            began_s < until_s and operation.began_s < confirmed_s
            for began_s, confirmed_s in self._history.erasures[operation.tenant]
        )

    def retained_since_s(self, write, reader):
        """When a retention was asked for that covers the whole read. None if there is none."""
        for promise in reversed(self._before(self._retainers, write, reader)):
            if reader.first.ended_s < promise.began_s + promise.terms["retain_s"] - self._lag_s:
                return promise.began_s
        return None

    def has_two_copies(self, write, reader):
        return bool(self._before(self._pairers, write, reader))

    def _before(self, calls, write, reader):
        own = calls.get((self._history.stamps.get(write), block_of(write.key)), ())
        return [call for call in own if call.first.ended_s < reader.began_s]

    def _ban(self, stamp, reader):
        if reader.began_s > self._gone_s[stamp]:
            return "expired"
        write = self._history.named.get(stamp)
        for began_s, confirmed_s in self._history.erasures[reader.tenant]:
            is_earlier = write and write.stored and write.operation.first.ended_s < began_s
            if is_earlier and confirmed_s < reader.began_s:
                return "erased"
        return None

    def _note(self, operation):
        if expire_s := operation.terms.get("expire_s"):
            for key in operation.keys:
                self._expiring[operation.tenant, hash_of(key)].append(operation)
        if not operation.first:
            return
        done = operation.first.completion
        for key, is_retained in zip(done.exact_keys, done.retained, strict=True):
            if not key:
                continue
            if expire_s:
                gone_s = operation.first.ended_s + expire_s + self._lag_s
                self._gone_s[stamp_of(key)] = min(self._gone_s[stamp_of(key)], gone_s)
            if is_retained:
                self._retainers[stamp_of(key), block_of(key)].append(operation)
            if operation.kind is Kind.OFFLOAD and operation.terms.get("copies") == 2:
                self._pairers[stamp_of(key), block_of(key)].append(operation)


def _life_s(offload):
    return inf if (expire_s := offload.terms.get("expire_s")) is None else expire_s


def _may_be_stored(offload, position):
    verdicts = offload.first.completion.verdicts[position : position + 1] if offload.first else ()
    return Verdict.FAILED not in verdicts
