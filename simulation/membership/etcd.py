"""etcd as its gateway shows it, with the faults that real versions have.

Transactions that may write are right. A plain read can be stale, leases can end early, and all of
it can be put back to a backup.
"""

from kvpact.cluster.etcd.client import (
    EtcdError,
    Granted,
    KeptAlive,
    Pair,
    Range,
    ReplyHeader,
    StepResult,
    Transacted,
)


class Server:
    def __init__(self, clock):
        self.clock, self.down_until_s = clock, 0.0
        self.is_full = False  # so it takes no puts
        self._ttls_s = {}
        self._revision, self._keys, self._expiries = 1, {}, {}  # a key's pair, and its lease

    def call(self, path, request, stale=None):
        """`stale` is a backup that answers whatever need not go through the log."""
        self._expire()
        if path == "lease/grant":
            lease = self.clock.rng.getrandbits(62)
            self._ttls_s[lease] = request["TTL"]
            self._renew(lease)
            return Granted(lease)
        if path == "lease/keepalive":
            if int(request["ID"]) in self._expiries and not stale:
                self._renew(int(request["ID"]))
            return KeptAlive({})
        steps = [*request.get("success", ()), *request.get("failure", ())]
        reads_only = all("request_range" in step for step in steps)
        return (stale if stale and reads_only else self)._transact(request)

    def backup(self):
        copy = Server(self.clock)
        copy.restore(self)
        return copy

    def restore(self, backup):
        """It takes a new process. Leases start again, as they do after any election."""
        self._ttls_s |= backup._ttls_s
        self._revision, self._keys, self._expiries = backup._revision, dict(backup._keys), {}
        for lease in backup._expiries:
            self._renew(lease, max(self.down_until_s - self.clock.now, 0))

    def end_leases(self):
        """Those of the nodes' records, as after a pause of its leader."""
        for key, (_, lease) in self._keys.items():
            if b"/live/" in key:
                self._expiries[lease] = 0.0

    def _renew(self, lease, after_s=0):
        after_s += self._ttls_s[lease] + self.clock.rng.random() / 2
        self._expiries[lease] = self.clock.now + after_s

    def _expire(self):
        for lease in [lease for lease, at_s in self._expiries.items() if at_s <= self.clock.now]:
            del self._expiries[lease]
            kept = {key: held for key, held in self._keys.items() if held[1] != lease}
            self._revision += len(kept) < len(self._keys)
            self._keys = kept

    def _transact(self, request):
        succeeded = all(
            self._changed_at(test["key"]) == test["mod_revision"]
            for test in request.get("compare", ())
        )
        steps = request.get("success" if succeeded else "failure", ())
        puts = [step["request_put"] for step in steps if "request_put" in step]
        if any("lease" in put and int(put["lease"]) not in self._expiries for put in puts):
            raise EtcdError("etcdserver: requested lease not found")
        if puts and self.is_full:
            raise EtcdError("etcdserver: mvcc: database space exceeded")
        revision = self._revision + 1
        results = [self._do(step, revision) for step in steps]
        return Transacted(ReplyHeader(self._revision), succeeded, results)

    def _changed_at(self, key):
        return self._keys[key][0].mod_revision if key in self._keys else 0

    def _do(self, step, revision):
        ((kind, span),) = step.items()
        key = span["key"]
        found = [key] if key in self._keys else []
        if end := span.get("range_end"):
            found = sorted(other for other in self._keys if key <= other < end)
        if kind == "request_range":
            pairs = [self._keys[other][0] for other in found[: span.get("limit") or None]]
            return StepResult(Range(pairs, len(found)))
        if kind == "request_put":
            lease = int(span.get("lease", 0))
            self._keys[key], self._revision = (Pair(key, revision, span["value"]), lease), revision
        elif [self._keys.pop(other) for other in found]:
            self._revision = revision
        return StepResult()


class Direct:
    """A gateway that answers at once, whatever faults there are."""

    def __init__(self, server):
        self._server = server

    def call(self, path, request, _):
        return self._server.call(path, request)
