"""What operators do to a store in etcd. They name a node by its address, or by its name."""

import time
from collections.abc import Callable, Collection
from functools import partial
from math import inf
from random import SystemRandom
from typing import TypeVar

from kvpact.cluster.errands import Errands
from kvpact.cluster.etcd.client import Client, EtcdError
from kvpact.cluster.etcd.location import Location
from kvpact.cluster.etcd.log import EtcdLog
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import RESTARTING, Change, Snapshot, publish
from kvpact.cluster.map.shares import Draft, is_even
from kvpact.cluster.map.storemap import StoreMap, Volume, names
from kvpact.cluster.operator.confirmations import Outcomes, confirm, who_must_confirm
from kvpact.cluster.timing import ELECTION_S, ROUND_S
from kvpact.net.address import resolve_secret
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.revocations import MAX_ENTRIES, store_id
from kvpact.timing import TICK_S

T = TypeVar("T")


class Admin:
    def __init__(self, location: Location) -> None:
        self.store_id = store_id(location.scope)
        self._location = location
        self._etcd = Etcd(Client(location), location.name)

    def snapshot(self) -> Snapshot:
        return _patiently(self._etcd.snapshot)

    def existing(self) -> Snapshot:
        """Raises ValueError if no such store exists."""
        snapshot = self.snapshot()
        if not (snapshot.map or snapshot.records):
            raise ValueError(
                f"no node of this release has joined {self._location}; is its name right?"
            )
        return snapshot

    def wait_even(self, count: int, timeout_s: float) -> None:
        """Until `count` nodes serve their fair shares, and have all their blocks."""

        def even(now: Snapshot) -> bool:
            running = set(now.running.values())
            if now.map is None or len(now.map.members) != count or now.map.holders():
                return False
            return running.issuperset(now.map.members) and is_even(now.map)

        self._wait(even, timeout_s, f"the store does not have {count} nodes with fair shares")
        time.sleep(ROUND_S / 2)  # for the nodes to read what this process has

    def revoke(self, entry: bytes) -> list[ConnectionError]:
        """Returns why some nodes that may hold such blocks have not confirmed. A node that is not
        asked has yet to register, and will then read the entry from etcd."""
        self.existing()
        log = EtcdLog(self._etcd)
        _patiently(lambda: log.read(self.snapshot().log_head))
        if entry not in log.copy and len(log.copy.entries) >= MAX_ENTRIES:
            raise ValueError(f"a store remembers up to {MAX_ENTRIES} revocations")
        deadline_s, confirmed = time.monotonic() + ELECTION_S, set[Volume]()
        while True:
            while not _patiently(partial(log.append, [entry])):
                pass
            snapshot = self.snapshot()
            asked = [volume for volume in who_must_confirm(snapshot) if volume not in confirmed]
            outcomes = self._confirm(asked, entry, snapshot)
            confirmed.update(volume for volume in asked if outcomes[volume] is None)
            failed = [(volume, why) for volume in asked if (why := outcomes[volume])]
            if time.monotonic() > deadline_s or not any(why.may_pass for _, why in failed):
                return [ConnectionError(f"{described(v)}: {why.why}") for v, why in failed]
            time.sleep(ROUND_S / 4)

    def find(self, node: str, prefer_absent: bool = False) -> Volume:
        """Raises ValueError. A node that is absent may have had the address of one that is not."""
        current = self._map()
        first = current.absent if prefer_absent else ()
        for volume in (*first, *current.members, *current.absent, *current.drained):
            if node in (volume.name, volume.address):
                return volume
        raise ValueError(f"{node} is not in the store, which has {', '.join(current.nodes)}")

    def running_at(self, address: str) -> Volume:
        """Raises TimeoutError if no node is."""

        def found(now: Snapshot) -> list[Volume]:
            return [volume for volume in now.running.values() if volume.address == address]

        deadline_s = time.monotonic() + ELECTION_S  # after one, nodes write their records anew
        while not (volumes := found(self.snapshot())):
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"no node of {self._location} is running at {address}")
            time.sleep(ROUND_S / 4)
        return volumes[-1]

    def start_drain(self, node: str) -> None:
        """It stays out until `end_drain`."""
        volume, deadline_s = self.find(node), inf
        while True:
            snapshot, current = self.existing(), self._map()
            others = names(current.members) | snapshot.records.keys()
            others -= {*names(current.drained), volume.name}
            if volume.name not in names(current.members) or others & snapshot.running.keys():
                break
            # After a pause etcd drops all records, just before the nodes write them again.
            deadline_s = min(deadline_s, time.monotonic() + ELECTION_S)
            if not others or time.monotonic() > deadline_s:
                raise ValueError(f"no other node could take the share of {node}; add one first")
            time.sleep(ROUND_S / 4)
        self._edit(lambda draft: draft.drained.update({volume.name: volume}))
        _patiently(partial(self._etcd.commit, Change(delete=(RESTARTING + volume.name,))))

    def wait_drained(self, node: str, timeout_s: float) -> None:
        """Until it has left, or has been evicted."""
        name, failure = self.find(node).name, f"{node} is still draining, and will go on"
        self._wait(lambda now: not (now.map and name in now.map.shares()), timeout_s, failure)

    def give_up_on(self, name: str) -> None:
        """Only the operator can know that an absent node will never return."""
        self._edit(lambda draft: draft.forget(name) if name in draft.absent else None)

    def end_drain(self, node: str) -> None:
        """Lets it join again."""

        def undo(draft: Draft) -> None:
            drained = draft.drained.items()
            draft.drained = {n: v for n, v in drained if node not in (v.name, v.address)}

        self._edit(undo)

    def _map(self) -> StoreMap:
        self._wait(lambda now: now.map is not None or not now.records, ELECTION_S, "it has no map")
        if (current := self.existing().map) is None:
            raise ValueError(f"{self._location} has no map yet")
        return current

    def _edit(self, edit: Callable[[Draft], None]) -> None:
        while current := (snapshot := self.existing()).map:
            edit(draft := Draft(current))
            new = draft.finish(SystemRandom())
            if new is None or _patiently(partial(self._etcd.commit, publish(snapshot, new))):
                return
        raise ValueError(f"{self._location} has no map yet")

    def _confirm(self, volumes: Collection[Volume], entry: bytes, snapshot: Snapshot) -> Outcomes:
        loop, outcomes = Loop(), Outcomes()
        network = TcpNetwork(loop, Pump(loop, 1), resolve_secret(None))
        errands = Errands(network, self.store_id)
        for volume in volumes:
            errands.start(confirm(volume, entry, snapshot, outcomes))
        while errands:
            loop.run_once(TICK_S)
            errands.turn()
            loop.flush()
        network.pump.close()
        loop.close()
        return outcomes

    def _wait(self, done: Callable[[Snapshot], bool], timeout_s: float, failure: str) -> None:
        deadline_s = time.monotonic() + timeout_s
        while not done(snapshot := self.snapshot()):
            if timeout_s and snapshot.records and snapshot.map and snapshot.map.holders():
                deadline_s = time.monotonic() + timeout_s  # it takes as long as the blocks need
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"after {timeout_s:g} s, {failure}")
            time.sleep(ROUND_S / 4)


def described(volume: Volume) -> str:
    return volume.address + f" (id {volume.name})" * (volume.name != volume.address)


def _patiently(call: Callable[[], T]) -> T:
    """etcd may be electing a leader."""
    deadline_s = time.monotonic() + ELECTION_S
    while True:
        try:
            return call()
        except EtcdError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(ROUND_S / 4)
