"""What operators do to a store in etcd."""

import time
from collections.abc import Callable
from functools import partial
from math import inf
from random import SystemRandom
from typing import TypeVar

from kvpact.identity import generation_id
from kvpact.membership import registry, storemap, succession
from kvpact.membership.client import Client, EtcdError
from kvpact.membership.etcd import Etcd
from kvpact.membership.location import Location
from kvpact.membership.registry import DRAIN, NODES, UNHEARD, Change, Snapshot
from kvpact.membership.timing import CALL_TIMEOUT_S, LEASE_OVER_S, LEASE_S, ROUND_S
from kvpact.store.index import MAX_RETIRED
from kvpact.wire.query import ask_nodes
from kvpact.wire.store_messages import AskStats, NodeStats, Retire

T = TypeVar("T")


class Admin:
    def __init__(self, location: Location) -> None:
        self._location = location
        self._etcd = Etcd(Client(location), location.name, time.monotonic)

    def snapshot(self) -> Snapshot:
        return _patiently(self._etcd.snapshot)

    def existing(self) -> Snapshot:
        """Raises ValueError if no such store exists."""
        snapshot = self.snapshot()
        if not (snapshot.map or snapshot.records):
            raise ValueError(f"no node has joined {self._location}; is its name right?")
        return snapshot

    def nodes(self) -> list[str]:
        return self.existing().nodes

    def store_id(self, snapshot: Snapshot) -> bytes:
        """To greet nodes with, so that one of another store at a member's address refuses."""
        return snapshot.map.store_id(self._location.name) if snapshot.map else b""

    def wait_even(self, count: int, timeout_s: float) -> None:
        """Until `count` nodes serve their fair shares."""

        def even(now: Snapshot) -> bool:
            if now.map is None or now.waiting or len(now.alive) != count:
                return False
            if now.copying:
                return False
            return now.handed_over and storemap.is_even(now.map, now.capacities(sorted(now.alive)))

        self._wait(even, timeout_s, f"the store does not have {count} nodes with fair shares")
        time.sleep(ROUND_S / 2)  # for the nodes to read what this process has

    def retire(self, generation: str) -> list[ConnectionError]:
        """Returns why some nodes have not confirmed. They may go on serving its placed keys until
        they reach etcd. So may an evicted node, even if its process must first start again, and
        one that has not heard that it was drained."""
        retired, name = generation_id(generation), generation.encode(errors="replace")
        while retired not in (snapshot := self.existing()).retired:
            if len(snapshot.retired) >= MAX_RETIRED:
                raise ValueError(f"a store remembers up to {MAX_RETIRED} retired generations")
            self._commit(registry.retire(snapshot, retired, name))
        nodes = sorted({*snapshot.nodes, *snapshot.missing, *snapshot.unheard})
        greeting = self.store_id(snapshot)
        # Up to release 0.4 a drain left no sign of whether it was heard. So the other drained nodes
        # are asked too, but need not confirm.
        drained = sorted(snapshot.unwanted.difference(nodes))
        foreign = self._leased_elsewhere([*nodes, *drained], greeting)
        asked = [node for node in (*nodes, *drained) if node not in foreign]
        outcomes = ask_nodes(asked, Retire(1, retired), None, LEASE_S, greeting)
        found = dict(zip(asked, outcomes, strict=True))
        found |= {n: ConnectionError(f"{n}: it has a lease from another etcd") for n in foreign}
        return [error for node in nodes if isinstance(error := found[node], ConnectionError)]

    def _leased_elsewhere(self, nodes: list[str], greeting: bytes) -> list[str]:
        """This etcd may be a copy of theirs. Its own leases end soon after their keys."""
        deadline_s, is_late = time.monotonic() + LEASE_OVER_S, False
        while True:
            alive = self.snapshot().alive
            if not (nodes := [node for node in nodes if node not in alive]) or is_late:
                return nodes
            is_late = time.monotonic() > deadline_s
            stats = ask_nodes(nodes, AskStats(0), None, CALL_TIMEOUT_S, greeting)
            answers = zip(nodes, stats, strict=True)
            nodes = [n for n, own in answers if isinstance(own, NodeStats) and not own.obstacle]
            time.sleep(ROUND_S / 4 * bool(nodes))

    def start_drain(self, address: str, gone: bool = False) -> None:
        """The node stays out until `end_drain`. One that was evicted is no longer missed. Only
        the operator can know that it is `gone`, and not just out of reach."""
        deadline_s = inf
        while True:
            snapshot = self.existing()
            if address not in (*snapshot.nodes, *snapshot.missing, *snapshot.unwanted):
                nodes = ", ".join(snapshot.nodes)
                raise ValueError(f"{address} is not in the store, which has {nodes}")
            others = set(snapshot.nodes) - snapshot.unwanted - {address}
            if address in snapshot.nodes and not others & snapshot.alive:
                # After a pause etcd drops all keys under ALIVE, just before the nodes renew them.
                deadline_s = min(deadline_s, time.monotonic() + LEASE_S)
                if not others or time.monotonic() > deadline_s:
                    raise ValueError(
                        f"no other node could take the share of {address}; add one first"
                    )
                time.sleep(ROUND_S / 4)
                continue
            has_left = address in snapshot.gone
            put = {DRAIN + address: b"" if gone or has_left else UNHEARD}
            if self._commit(Change(snapshot.unchanged(NODES + address, DRAIN + address), put)):
                return

    def give_up_on(self, address: str) -> bool:
        """If plain keys wait for a node that had this address, they go on without it. True if so,
        and another node has the address now."""
        while address in succession.awaited(snapshot := self.existing()):
            if self._commit(succession.give_up_on_departed(snapshot, SystemRandom())):
                return address in snapshot.alive
        return False

    def end_drain(self, address: str) -> None:
        """Lets the node join again."""
        self._commit(Change(delete=(DRAIN + address,)))

    def wait_drained(self, address: str, timeout_s: float) -> None:
        failure = f"{address} is still draining, and will go on"
        self._wait(lambda now: address not in now.draining, timeout_s, failure)

    def _commit(self, change: Change) -> bool:
        return _patiently(partial(self._etcd.commit, change))

    def _wait(self, done: Callable[[Snapshot], bool], timeout_s: float, failure: str) -> None:
        deadline_s = time.monotonic() + timeout_s
        while not done(snapshot := self.snapshot()):
            if snapshot.copying:  # which takes as long as the blocks need
                deadline_s = time.monotonic() + timeout_s
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"after {timeout_s:g} s, {failure}")
            time.sleep(ROUND_S / 4)


def _patiently(call: Callable[[], T]) -> T:
    """etcd may be electing a leader."""
    deadline_s = time.monotonic() + LEASE_S
    while True:
        try:
            return call()
        except EtcdError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(ROUND_S / 4)
