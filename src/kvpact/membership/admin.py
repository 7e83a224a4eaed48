"""What operators do to a store in etcd."""

import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from kvpact.identity import generation_id
from kvpact.membership import storemap
from kvpact.membership.etcd import Etcd, EtcdError
from kvpact.membership.location import Location
from kvpact.membership.registry import DRAIN, NODES, RETIRED, Change, Snapshot
from kvpact.membership.steward import LEASE_OVER_S
from kvpact.store.index import MAX_RETIRED
from kvpact.wire.query import ask_nodes
from kvpact.wire.store_messages import Retire

POLL_GAP_S = 0.1
PATIENCE_S = 5.0  # for etcd, which may be electing a leader

T = TypeVar("T")


class Admin:
    def __init__(self, location: Location) -> None:
        self._etcd = Etcd(location)

    def snapshot(self) -> Snapshot:
        return _patiently(self._etcd.snapshot)

    def nodes(self) -> list[str]:
        """The members, and those about to be. Raises ValueError if no such store exists."""
        snapshot = self.snapshot()
        if not (snapshot.map or snapshot.records):
            raise ValueError(f"no node has joined {self._etcd.location}; is its name right?")
        return sorted({*snapshot.records, *(snapshot.map.nodes if snapshot.map else ())})

    def wait_even(self, count: int, timeout_s: float) -> None:
        """Until `count` nodes serve equal shares."""

        def even(now: Snapshot) -> bool:
            whole = now.map is not None and storemap.is_even(now.map, now.alive)
            return whole and len(now.alive) == count and now.handed_over

        self._wait(even, timeout_s, f"the store does not have {count} nodes with equal shares")
        time.sleep(2 * POLL_GAP_S)  # for the nodes to read what this process has

    def retire(self, generation: str) -> list[ConnectionError]:
        """Once this returns, no node serves the generation. Returns why some could not be told
        at once; those learn it with the snapshot that renews their lease."""
        self.nodes()
        retired = generation_id(generation)
        if len(self.snapshot().retired | {retired}) > MAX_RETIRED:
            raise ValueError(f"a store remembers up to {MAX_RETIRED} retired generations")
        change = Change(put={RETIRED + retired.hex(): generation.encode(errors="replace")})
        _patiently(partial(self._etcd.commit, change))
        leases_over_s = time.monotonic() + LEASE_OVER_S
        outcomes = ask_nodes(self.nodes(), Retire(1, retired))
        away = [outcome for outcome in outcomes if isinstance(outcome, ConnectionError)]
        if away:
            time.sleep(max(0, leases_over_s - time.monotonic()))
        return away

    def start_drain(self, address: str) -> None:
        while True:
            nodes, snapshot = self.nodes(), self.snapshot()
            if address not in snapshot.records:
                raise ValueError(f"{address} is not in the store, which has {', '.join(nodes)}")
            if not snapshot.alive - snapshot.draining - {address}:
                raise ValueError(f"no other node could take the share of {address}; add one first")
            change = Change(snapshot.unchanged(NODES + address), {DRAIN + address: b""})
            if _patiently(partial(self._etcd.commit, change)):
                return

    def end_drain(self, address: str) -> None:
        """Lets the node join again."""
        _patiently(partial(self._etcd.commit, Change(delete=(DRAIN + address,))))

    def wait_drained(self, address: str, timeout_s: float) -> None:
        failure = f"{address} is still draining, and will go on"
        self._wait(lambda now: address not in now.draining, timeout_s, failure)

    def _wait(self, done: Callable[[Snapshot], bool], timeout_s: float, failure: str) -> None:
        deadline_s = time.monotonic() + timeout_s
        while not done(self.snapshot()):
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"after {timeout_s:g} s, {failure}")
            time.sleep(POLL_GAP_S)


def _patiently(call: Callable[[], T]) -> T:
    deadline_s = time.monotonic() + PATIENCE_S
    while True:
        try:
            return call()
        except EtcdError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(POLL_GAP_S)
