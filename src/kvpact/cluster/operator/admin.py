"""What operators do to a store in etcd. They name a node by its address, or by its name."""

import time
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from math import inf
from random import SystemRandom
from typing import TypeVar

from kvpact.cluster.errands import Errand, Errands
from kvpact.cluster.etcd.client import Client, EtcdError
from kvpact.cluster.etcd.location import Location
from kvpact.cluster.etcd.log import EtcdLog
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import RESTARTING, Change, Snapshot, publish
from kvpact.cluster.map.shares import Draft, is_even
from kvpact.cluster.map.storemap import MapId, StoreMap, Volume, names
from kvpact.cluster.operator.confirmations import (
    Outcomes,
    ask_who,
    confirm,
    is_from,
    who_must_confirm,
)
from kvpact.cluster.timing import CALL_TIMEOUT_S, ELECTION_S, ROUND_S
from kvpact.net.address import resolve_secret
from kvpact.net.links import Refusal
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.query import ask_nodes
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.queries import AskStats, NodeStats
from kvpact.protocol.revocations import MAX_ENTRIES, store_id
from kvpact.timing import TICK_S

STUCK = "no block has moved. Can the nodes reach each other, and have they room to retain more?"
RUNNING = "is running; drain it without --gone, or stop it first"

T = TypeVar("T")


class Admin:
    def __init__(self, location: Location) -> None:
        self.store_id = store_id(location.scope)
        self._location = location
        self.client = Client(location)
        self._etcd = Etcd(self.client, location.name)
        self._latest = MapId()  # that it has seen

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
        self._check_one_etcd()
        self._check_secret(self.existing().nodes)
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
            outcomes = Outcomes()
            self._run(confirm(volume, entry, snapshot, outcomes) for volume in asked)
            confirmed.update(volume for volume in asked if outcomes[volume] is None)
            failed = [(volume, why) for volume in asked if (why := outcomes[volume])]
            if time.monotonic() > deadline_s or not any(why.may_pass for _, why in failed):
                return [ConnectionError(f"{described(v)}: {why.why}") for v, why in failed]
            time.sleep(ROUND_S / 4)

    def find(self, node: str) -> Volume:
        """Raises ValueError."""
        current = self._map()
        for volume in (*current.members, *current.absent, *current.drained):
            if node in (volume.name, volume.address):
                return volume
        raise ValueError(f"{node} is not in the store, which has {', '.join(current.nodes)}")

    def find_dead(self, node: str) -> list[Volume]:
        """Raises ValueError. A running node may have the address of those that are meant."""
        self._check_silent(volumes := self._without_record(node))
        return volumes

    def _without_record(self, node: str) -> list[Volume]:
        volume, deadline_s = self.find(node), time.monotonic() + ELECTION_S
        current = self._map()
        if absent := _named(node, current.absent):
            return absent
        if volume not in current.members:
            return [volume]
        left = [each for each in _named(node, current.drained) if each.name != volume.name]
        while volume.name in self.snapshot().running:  # a record outlasts its process for a moment
            if time.monotonic() > deadline_s:
                if left:
                    return left[-1:]
                raise ValueError(f"{node} {RUNNING}")
            time.sleep(ROUND_S / 4)
        if left and node != volume.name:
            raise ValueError(
                f"another node has had {node}; for its present one, give {volume.name}"
            )
        return [volume]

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

    def start_drain(self, node: str, bars_address: bool = False) -> None:
        """It stays out until `end_drain`, and so may new nodes at its address."""
        no_heir = ValueError(f"no other node could take the share of {node}; add one first")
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
                raise no_heir
            time.sleep(ROUND_S / 4)

        def drain(draft: Draft) -> None:
            if volume.name in draft.members and others <= draft.drained.keys():  # since just now
                raise no_heir
            draft.drained[volume.name] = volume
            draft.outdated.discard(volume.name)
            if bars_address and volume.name in draft.members:
                draft.barred.add(volume.address)

        self._edit(drain)
        _patiently(partial(self._etcd.commit, Change(delete=(RESTARTING + volume.name,))))

    def wait_drained(self, node: str, timeout_s: float) -> bool:
        """Until it has left, which it does once it has said that it has no blocks. False if it was
        evicted instead. Raises ValueError if the drain is undone."""
        name, failure = self.find(node).name, f"{node} is still draining, and will go on"

        def is_over(now: Snapshot) -> bool:
            return bool(now.map and name not in names(now.map.members) & names(now.map.drained))

        last = self._wait(is_over, timeout_s, failure).map
        if not (last and name in names(last.drained)):
            raise ValueError(f"the drain of {node} was undone")
        return name not in names(last.absent)

    def give_up_on(self, name: str) -> None:
        """Only the operator can know that an absent node will never return."""

        def give_up(draft: Draft) -> None:
            if volume := draft.absent.get(name):
                draft.forget(name)
                draft.drained = {name: volume} | draft.drained  # so `end_drain` picks any other
                if len(_named(volume.address, draft.drained.values())) == 1:
                    draft.barred.discard(volume.address)

        self._check_silent([each for each in self._map().absent if each.name == name])
        self._edit(give_up)

    def end_drain(self, node: str) -> None:
        """Lets it join again. Until it does, it is absent, since its files may have blocks. An
        address stands for the last node that had it."""

        def undo(draft: Draft) -> None:
            for volume in _named(node, draft.drained.values())[-1:]:
                del draft.drained[volume.name]
                draft.barred.discard(volume.address)
                if volume.has_directory and not draft.knows(volume.name):
                    draft.absent[volume.name] = volume

        self._edit(undo)

    def note_upgrade(self, level: int) -> None:
        """From now on, a node that is below it is drained."""

        def note(draft: Draft) -> None:
            draft.upgraded_to = max(draft.upgraded_to, level)

        self._edit(note)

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
                self._latest = (new or current).id
                return
        raise ValueError(f"{self._location} has no map yet")

    def _check_silent(self, volumes: list[Volume]) -> None:
        """Raises ValueError if one that bans wait for answers. It may have lost only etcd and the
        other nodes, and still serve ranks."""
        snapshot = self.snapshot()
        awaited, answers = names(who_must_confirm(snapshot)), dict[str, object]()
        asked = [volume for volume in volumes if volume.name in awaited]
        self._run(ask_who(address, answers) for address in {each.address for each in asked})
        for volume in asked:
            if is_from(volume, answers[volume.address]):
                raise ValueError(f"{described(volume)} {RUNNING}")
        # Whoever turns us away is of another store only if this store's nodes let us in.
        if refusals := {a: r for a, r in answers.items() if isinstance(r, Refusal) and r.final}:
            self._check_secret(snapshot.nodes, refusals)

    def _check_one_etcd(self) -> None:
        """A command cannot know which of two is the store's, and a ban cannot be undone."""
        self.snapshot()  # so that the names are looked up
        if len(set(self.client.ask_cluster_ids()) - {0}) > 1:
            raise ConnectionError(
                f"nothing was changed, since the addresses in {self._location} lead to different "
                "etcds; list only those of the store's own"
            )

    def _check_secret(self, addresses: Iterable[str], heard: Mapping[str, object] = {}) -> None:
        """The nodes obey etcd, so a caller whom they refuse must not write there."""
        answers = dict(heard)
        self._run(ask_who(address, answers) for address in addresses if address not in heard)
        is_accepted = not all(isinstance(answer, Refusal) for answer in answers.values())
        for address, answer in answers.items():
            if isinstance(answer, Refusal) and answer.final and not is_accepted:
                raise ConnectionError(f"nothing was changed, since {address} says: {answer.reason}")

    def _run(self, wanted: Iterable[Errand[None]]) -> None:
        loop = Loop()
        network = TcpNetwork(loop, Pump(loop, 1), resolve_secret(None))
        errands = Errands(network, self.store_id)
        for errand in wanted:
            errands.start(errand)
        while errands:
            loop.run_once(TICK_S)
            errands.turn()
            loop.flush()
        network.pump.close()
        loop.close()

    def _wait(self, done: Callable[[Snapshot], bool], timeout_s: float, failure: str) -> Snapshot:
        """An etcd that has gone back tells nothing, until the nodes have put their map back."""
        deadline_s, copied = time.monotonic() + timeout_s, None
        while True:
            current = (snapshot := self.snapshot()).map
            if not (current and self._latest.follows(current.id)):
                if current and current.id != self._latest:
                    self._latest, deadline_s = current.id, time.monotonic() + timeout_s
                if done(snapshot):
                    return snapshot
            if timeout_s and snapshot.restarting:  # a share waits for that node, but not for long
                deadline_s = time.monotonic() + timeout_s
            if time.monotonic() > deadline_s:
                if not (timeout_s and snapshot.records and current and current.holders()):
                    raise TimeoutError(f"after {timeout_s:g} s, {failure}")
                before, copied = copied, self._copied_bytes(current)
                if copied and copied == before:
                    raise TimeoutError(f"{failure}, but for {timeout_s:g} s {STUCK}")
                deadline_s = time.monotonic() + timeout_s  # it takes as long as the blocks need
            time.sleep(ROUND_S / 4)

    def _copied_bytes(self, current: StoreMap) -> list[int]:
        answers = ask_nodes(current.nodes, AskStats(0), None, CALL_TIMEOUT_S, self.store_id)
        return [stats.copied_out_bytes for stats in answers if isinstance(stats, NodeStats)]


def _named(node: str, volumes: Iterable[Volume]) -> list[Volume]:
    return [volume for volume in volumes if node in (volume.name, volume.address)]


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
