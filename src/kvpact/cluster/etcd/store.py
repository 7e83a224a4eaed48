"""One store's keys in etcd.

Before 3.4.42, 3.5.28 and 3.6.9, a read that etcd calls linearizable can be stale after a member
was paused (etcd-io/etcd#20418), and a starting node would then miss a revocation. A transaction
that may write goes through the Raft log, and is right on every version. So an `exact` read also
deletes a key that never exists.
"""

from collections.abc import Iterator, Sequence
from typing import Any

from kvpact.cluster.etcd.client import (
    EtcdError,
    Gateway,
    Granted,
    KeptAlive,
    Range,
    Request,
    Transacted,
)
from kvpact.cluster.map import registry
from kvpact.cluster.map.registry import MAP, MAP_ID, Change, Entries, Snapshot
from kvpact.cluster.map.storemap import Volume

NEVER = "never"
PAGE_KEYS = 128  # in one answer


class Etcd:
    def __init__(self, gateway: Gateway, name: str) -> None:
        self._revision = self._read_at = 0  # of the last answer, and of those snapshots
        self._last: dict[Volume | None, Snapshot] = {}
        self._gateway, self._prefix = gateway, f"/kvpact/{name}/".encode()
        self._map = b"", b""  # the values of MAP_ID and MAP, as last read

    def snapshot(self, node: Volume | None = None) -> Snapshot:
        """With every record, or with those that `node` needs. Every member of etcd would run the
        reads of an exact transaction, so one with no reads first tells the true revision."""
        last, self._last = self._last, {}  # a failure may hide a restore
        self._read([], exact=True)
        if (current := self._revision) != self._read_at:
            last = {}
        if node not in last:
            last[node] = self._snapshot(node, exact=False)
            if self._revision < current:
                last[node] = self._snapshot(node, exact=True)
        self._last, self._read_at = last, current
        return last[node]

    def forget(self) -> None:
        """After a pause, in which a restored etcd may have come to the same revision."""
        self._last = {}

    def get(self, *keys: str, exact: bool = False) -> Entries:
        return self._entries(self._read([self._get(key) for key in keys], exact))

    def count(self, prefix: str) -> int:
        return self._read([self._get(prefix, 1)])[0].count

    def scan(
        self, prefix: str, start: str = "", exact: bool = False
    ) -> Iterator[tuple[str, bytes]]:
        """The keys under a prefix from `start` on, without the prefix. Not as of one instant."""
        while True:
            (page,) = self._read([self._get(prefix, PAGE_KEYS, start)], exact)
            for key, (value, _) in self._entries([page]).items():
                yield (start := key.removeprefix(prefix)), value
            if len(page.kvs) < PAGE_KEYS:
                return
            start += "\0"

    def commit(self, change: Change) -> bool:
        """Whether the keys were as expected."""
        lease = {"lease": str(change.lease)} if change.lease else {}
        operations: list[Request] = [
            {"request_put": {"key": self._key(key), "value": value, **lease}}
            for key, value in change.put.items()
        ]
        operations += map(self._delete, change.delete)
        compare = [
            {"key": self._key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            for key, revision in change.expect.items()
        ]
        return self._transact({"compare": compare, "success": operations}).succeeded

    def grant(self, ttl_s: int) -> int:
        """One of etcd's leases, for keys that should vanish."""
        return self._gateway.call("lease/grant", {"TTL": ttl_s}, Granted).ID

    def keep_alive(self, lease: int) -> None:
        self._gateway.call("lease/keepalive", {"ID": str(lease)}, KeptAlive)

    def recent_map(self) -> bytes:
        """From one member's own copy, so it may be old, but needs no quorum. Empty if none."""
        read = {"request_range": {"key": self._key(MAP), "serializable": True}}
        return _value(self._entries(self._read([read])), MAP)

    def _snapshot(self, node: Volume | None, exact: bool) -> Snapshot:
        reads = [self._get(key, limit) for key, limit in registry.small_keys(node)]
        entries = self._entries(ranges := self._read(reads, exact))
        if _value(entries, MAP_ID) != self._map[0]:
            entries = self._entries(ranges := self._read([*reads, self._get(MAP)], exact))
            self._map = _value(entries, MAP_ID), _value(entries, MAP)
        try:
            return registry.read_snapshot(entries, self._map[1], ranges[0].count)
        except ValueError as error:
            self._map = b"", b""
            raise EtcdError(str(error)) from None

    def _read(self, reads: list[Request], exact: bool = False) -> list[Range]:
        reply = self._transact({"success": reads + [self._delete(NEVER)] * exact})
        ranges = [result.response_range for result in reply.responses if result.response_range]
        if len(ranges) < len(reads):
            raise EtcdError("etcd's reply is not whole")
        return ranges

    def _entries(self, ranges: Sequence[Range]) -> Entries:
        start = len(self._prefix)
        return {
            pair.key[start:].decode(errors="replace"): (pair.value, pair.mod_revision)
            for found in ranges
            for pair in found.kvs
        }

    def _transact(self, request: Request) -> Transacted:
        reply = self._gateway.call("kv/txn", request, Transacted)
        self._revision = reply.header.revision
        return reply

    def _get(self, key: str, limit: int = 0, start: str = "") -> Request:
        span = self._span(key, start)
        return {"request_range": span | {"limit": limit} if key.endswith("/") else span}

    def _delete(self, key: str) -> Request:
        return {"request_delete_range": self._span(key)}

    def _span(self, key: str, start: str = "") -> dict[str, Any]:
        """A key that ends with a slash stands for all under it."""
        end = {"range_end": self._key(key[:-1] + "0")} if key.endswith("/") else {}
        return {"key": self._key(key + start), **end}

    def _key(self, key: str) -> bytes:
        return self._prefix + key.encode()


def _value(entries: Entries, key: str) -> bytes:
    return entries.get(key, (b"", 0))[0]
