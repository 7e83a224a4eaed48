"""One store's keys in etcd.

Before 3.4.42, 3.5.28 and 3.6.9, a read that etcd calls linearizable can be stale after a member
was paused (etcd-io/etcd#20418). A transaction that may write goes through the Raft log instead,
and is right on every version. So a snapshot starts with one that deletes a key which never exists.
That changes nothing and tells the true revision, and a read is believed only if it agrees.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from math import inf
from typing import Any

from kvpact.membership import registry
from kvpact.membership.client import (
    EtcdError,
    Gateway,
    Granted,
    KeptAlive,
    Range,
    ReplyHeader,
    Request,
    Transacted,
)
from kvpact.membership.registry import (
    ALIVE,
    LAST_RETIRED,
    MAP,
    RETIRED,
    WAITING,
    Change,
    Entries,
    Snapshot,
)
from kvpact.membership.retired import Page, RetiredReader
from kvpact.membership.timing import ALIVE_TTL_S, SLOW_S

NEVER = "never"
NO_SPACE = "database space exceeded"


class Etcd:
    def __init__(
        self, gateway: Gateway, name: str, clock: Callable[[], float], with_retired: bool = True
    ) -> None:
        """Without `with_retired`, its snapshots lack the retired generations, which may be many."""
        self._retired = RetiredReader() if with_retired else None
        self.name, self._gateway, self._clock = name, gateway, clock
        self._prefix = f"/kvpact/{name}/".encode()
        self._lease = 0
        self._is_full = False
        self._heard_s = -inf
        self._last: tuple[ReplyHeader, str | None, Snapshot] | None = None
        self._bulk: Entries = {}  # the map, which is large

    def start_from(self, retired: frozenset[bytes]) -> None:
        """Or a node that restarts could be evicted before it had read them all again."""
        self._retired = RetiredReader(retired)

    def snapshot(self, node: str | None = None) -> Snapshot:
        """The keys as they were at some moment of this call: all of them, or what `node` needs
        for its own lease. Large values are sent only when they have changed."""
        last, bulk = self._last, self._bulk
        self._last, self._bulk = None, {}  # a failure may hide a new etcd
        current = self._current_revision()
        if self._clock() - self._heard_s > ALIVE_TTL_S:  # the same revision may be another etcd's
            last, bulk = None, {}
        if not (last and last[:2] == (current, node)):
            header, snapshot, bulk = self._read(node, bulk)
            if not self._is_current(header, current):
                raise EtcdError("etcd answered with old keys")
            if self._retired:
                retired = self._retired.read(snapshot, partial(self._read_after, header))
                snapshot = replace(snapshot, retired=retired)
            last = header, node, snapshot
        self._last, self._bulk, self._heard_s = last, bulk, self._clock()
        return replace(last[2], is_full=True) if self._is_full else last[2]

    def commit(self, change: Change) -> bool:
        """Whether the keys were as expected. A key under ALIVE needs `keep_alive` calls."""
        registers, began_s = any(key.startswith(ALIVE) for key in change.put), self._clock()
        if registers:
            self._lease = self._gateway.call("lease/grant", {"TTL": ALIVE_TTL_S}, Granted).ID
        operations: list[Request] = []
        for key, value in change.put.items():
            put: dict[str, Any] = {"key": self._key(key), "value": value}
            if key.startswith((ALIVE, WAITING)):  # a node's two keys vanish together
                put |= {"lease": str(self._lease)} if registers else {"ignore_lease": True}
            operations.append({"request_put": put})
        operations += [{"request_delete_range": {"key": self._key(key)}} for key in change.delete]
        compare = [self._is_at(key, revision) for key, revision in change.expect.items()]
        succeeded = self._transact({"compare": compare, "success": operations}).succeeded
        if registers and succeeded and self._clock() - began_s > SLOW_S:
            self.keep_alive()  # or the key would end before the next round has
        return succeeded

    def keep_alive(self) -> None:
        if self._lease:
            self._gateway.call("lease/keepalive", {"ID": str(self._lease)}, KeptAlive)

    def recent_map(self) -> bytes:
        """From one member's own copy, so it may be old, but needs no quorum. Empty if none."""
        read = {"request_range": {"key": self._key(MAP), "serializable": True}}
        if not (ranges := _ranges(self._transact({"success": [read]}))):
            raise EtcdError("etcd's reply is not whole")
        return b"".join(pair.value for pair in ranges[0].kvs)

    def _current_revision(self) -> ReplyHeader:
        """Also learns whether etcd is full: it then refuses a put, even in a branch not taken."""
        nothing = {"request_delete_range": {"key": self._key(NEVER)}}
        untaken = {"request_put": {"key": self._key(NEVER)}}
        try:
            header = self._transact({"success": [nothing], "failure": [untaken]}).header
            self._is_full = False
            return header
        except EtcdError as error:
            if NO_SPACE not in str(error):
                raise
        self._is_full = True
        return self._transact({"success": [nothing]}).header

    def _is_current(self, read: ReplyHeader, before: ReplyHeader) -> bool:
        """A read that is ahead of the log may follow a new write, or come from a member that a
        restore left behind. Only the log can tell which."""
        after = self._current_revision() if read.revision > before.revision else before
        same_etcd = before.cluster_id == read.cluster_id == after.cluster_id
        return same_etcd and before.revision <= read.revision <= after.revision

    def _read(self, node: str | None, bulk: Entries) -> tuple[ReplyHeader, Snapshot, Entries]:
        small = [self._get(key, limit) for key, limit in registry.small_keys(node)]
        reply = self._transact(
            {
                "compare": [self._is_at(MAP, bulk.get(MAP, (b"", 0))[1])],
                "success": small,
                "failure": [*small, self._get(MAP)],
            }
        )
        ranges = _ranges(reply)
        if len(ranges) < len(small):
            raise EtcdError("etcd's reply is not whole")
        if not reply.succeeded:
            bulk = self._entries(ranges[len(small) :])
        try:
            entries = self._entries(ranges[: len(small)])
            snapshot = registry.read_snapshot({**entries, **bulk}, node is None, ranges[0].count)
        except ValueError as error:
            raise EtcdError(str(error)) from None
        return reply.header, snapshot, bulk

    def _read_after(self, before: ReplyHeader, start: str, limit: int) -> Page:
        span = {"key": self._key(RETIRED + start), "range_end": self._key(RETIRED[:-1] + "0")}
        page = {"request_range": span | {"limit": limit, "keys_only": True}}
        reply = self._transact({"success": [page, self._get(LAST_RETIRED)]})
        if len(ranges := _ranges(reply)) < 2:
            raise EtcdError("etcd's reply is not whole")
        if not self._is_current(reply.header, before):
            raise EtcdError("etcd answered with old keys")
        names = [key.removeprefix(RETIRED) for key in self._entries(ranges[:1])]
        return Page(names, ranges[0].count, self._entries(ranges[1:]).get(LAST_RETIRED, (b"", 0)))

    def _entries(self, ranges: Sequence[Range]) -> Entries:
        start = len(self._prefix)
        return {
            pair.key[start:].decode(errors="replace"): (pair.value, pair.mod_revision)
            for found in ranges
            for pair in found.kvs
        }

    def _transact(self, request: Request) -> Transacted:
        return self._gateway.call("kv/txn", request, Transacted)

    def _get(self, key: str, limit: int = 0) -> Request:
        """A key that ends with a slash stands for all under it."""
        span: dict[str, Any] = {"key": self._key(key)}
        if key.endswith("/"):
            span |= {"range_end": self._key(key[:-1] + "0"), "limit": limit}
        return {"request_range": span}

    def _is_at(self, key: str, revision: int) -> Request:
        return {"key": self._key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}

    def _key(self, key: str) -> bytes:
        return self._prefix + key.encode()


def _ranges(reply: Transacted) -> list[Range]:
    return [result.response_range for result in reply.responses if result.response_range]
