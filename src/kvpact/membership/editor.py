"""When the map changes. Snapshots go in and transactions come out: no I/O, no clock.

No two nodes serve a range at once, because a range moves in one of two ways:

- By handover. Its new owner waits until every giver's record says that it has applied that map.
- By eviction, once the owner has certainly stopped serving (see `silences`). The transaction
  fails if the owner's record has changed meanwhile. Its heirs then wait until the other members
  know of it (see `history`).

Several nodes edit at once, and a compare-and-swap on the map picks one proposal.
"""

from dataclasses import replace
from math import inf
from random import Random

from msgspec import structs

from kvpact.membership import storemap, succession
from kvpact.membership.registry import MAP, NEEDS, NODES, OPENED, Change, Snapshot
from kvpact.membership.silences import Silences
from kvpact.membership.storemap import StoreMap
from kvpact.membership.timing import ALIVE_TTL_S, CALL_TIMEOUT_S, LEASE_OVER_S, ROUND_S

MAX_VICTIMS = 100  # etcd allows 128 operations in a transaction
MAX_NAMED = 8  # nodes in one line of the log


class MapEditor:
    def __init__(self, silences: Silences, rng: Random) -> None:
        self.busy = False  # ranges are moving or about to, so the next snapshot is wanted soon
        self._silences, self._rng = silences, rng
        self._step_s = -inf
        self._stepped_from: object = None
        self._closed = (b"", inf)  # a map that has not opened, and when it was first seen
        self._at_rest: object = None  # the last state from which no step could be made

    def propose(self, snapshot: Snapshot, now: float) -> Change | None:
        """For a node that holds a lease by this whole snapshot."""
        current = snapshot.map
        if (start := current.version if current else snapshot.alive) != self._stepped_from:
            # Before the first map, each new node may be followed by others that started with it.
            self._stepped_from, self._step_s = start, now + (ROUND_S if current else CALL_TIMEOUT_S)
        self.busy = True
        if current is None:
            return self._create(snapshot) if now >= self._step_s else None
        on_probation = _on_probation(snapshot, current)
        wanted = snapshot.capacities(_wanted(snapshot, current, on_probation))
        if eviction := self._evict(snapshot, current, wanted):
            return eviction
        if not snapshot.handed_over:
            # With the last elders gone no range is open, and placed keys need their fair shares.
            if (opening := self._open(snapshot, current, now)) or not current.departed:
                return opening
        elif _least_protocol(snapshot) > snapshot.least_protocol:
            return _mark_opened(snapshot, current)
        silent = {n for n in current.nodes if n not in snapshot.alive or n in snapshot.waiting}
        # Nodes on probation are about to return, so their shares are kept for them. Otherwise the
        # first to be let in would take the others' shares too. That does not apply during a drain,
        # which needs takers for all its ranges and cannot wait for a probation that may never end.
        draining = not wanted.keys() >= set(current.nodes)
        expected = [] if draining else on_probation
        # Nor does a drain wait for a node that is restarting or locked out.
        resting = self._resting_owners(snapshot, current) if draining else []
        takers = [node for node in wanted if node not in resting] or list(wanted)
        copying = [m for m in snapshot.copying if m.taker not in self._silences.locked_out()]
        state = (current.version, current.stamps[-1:], wanted, takers, silent, expected, copying)
        self.busy = state != self._at_rest or bool(on_probation)
        if state == self._at_rest or now < self._step_s:
            return None
        capacities = snapshot.capacities([*takers, *expected])
        # Promise 6 gives a node that is back from an eviction no time to wait for copies.
        is_urgent = not (wanted.keys() - silent).isdisjoint((*current.returning, *current.lost))
        spared = copying if is_urgent else ()
        new = storemap.step(current, capacities, silent, self._rng, expected, spared)
        if new and (is_urgent or all(map(new.leaves_alone, copying))):
            new = structs.replace(new, moves=(*filter(new.stands, snapshot.copying), *new.moves))
            return _publish_step(snapshot, current, new, _purpose(current, new, wanted))
        self._at_rest = state
        return None

    def _resting_owners(self, snapshot: Snapshot, current: StoreMap) -> list[str]:
        restarting = [node for node, record in snapshot.records.items() if record.away_s]
        shares = current.shares()
        return [node for node in (*restarting, *self._silences.locked_out()) if shares.get(node)]

    def _create(self, snapshot: Snapshot) -> Change | None:
        """Nodes that start together share the first map, with no ramp."""
        if nodes := sorted(snapshot.alive - snapshot.unwanted):
            first = storemap.first_map(snapshot.capacities(nodes), self._rng)
            return _publish(snapshot, first, "the store is new")
        return None

    def _open(self, snapshot: Snapshot, current: StoreMap, now: float) -> Change | None:
        """A giver with no record was evicted, and one that is away said that it has stopped."""
        if self._closed[0] != current.id:
            self._closed = current.id, now
        records = {n: snapshot.records[n] for n in current.nodes if n in snapshot.records}
        givers = [snapshot.records[node] for node in current.givers if node in snapshot.records]
        if not all(giver.applied >= current.handover or giver.away_s for giver in givers):
            return None
        if current.seized >= current.handover and now - self._closed[1] <= LEASE_OVER_S:
            unaware = {node for node, record in records.items() if record.applied < current.seized}
            if unaware.difference(self._silences.stopped()):
                return None
        return _mark_opened(snapshot, current) if succession.is_witnessed(snapshot) else None

    def _evict(
        self, snapshot: Snapshot, current: StoreMap, wanted: dict[str, int]
    ) -> Change | None:
        # A node that will be back empty gets only the time that its key would have lasted. Its
        # `away_s` is for a roll call, when the whole store is being restarted.
        planned = {
            node: record.away_s if record.keeps_blocks else min(record.away_s, ALIVE_TTL_S)
            for node, record in snapshot.restarting.items()
        }
        stopped = self._silences.stopped()
        # A member that drains still has blocks to hand over, unless it is said to be gone.
        awaited = self._silences.awaited().intersection(current.nodes) - snapshot.gone
        awaited -= snapshot.unwanted.intersection(self._silences.locked_out())  # it never could
        overdue = [n for n in stopped if stopped[n] > planned.get(n, 0) and n not in awaited]
        victims = overdue[:MAX_VICTIMS]
        if not victims:
            return None
        records = tuple(NODES + node for node in victims)
        if set(current.lost).issuperset(victims):  # they never got back in, so the map stands
            return Change(snapshot.unchanged(MAP, *records), delete=records)
        living = [node for node in wanted if node in snapshot.alive]
        members = set(current.nodes)
        heirs = [node for node in living if node in members] or living or snapshot.editors
        new = storemap.evict(current, victims, snapshot.capacities(heirs), self._rng)
        if members.intersection(victims):
            new = storemap.seize(new, snapshot.handed_over)
            new = succession.carry_elders(snapshot, new, victims)
        return Change(
            snapshot.unchanged(MAP, OPENED, *records),
            {MAP: storemap.encode_map(new)},
            records,
            f"map {new.version}: the lease of {_listed(victims)} ran out",
        )


def _on_probation(snapshot: Snapshot, current: StoreMap) -> list[str]:
    outside = snapshot.alive.difference(current.nodes, snapshot.unwanted)
    return [n for n, record in snapshot.records.items() if record.on_probation and n in outside]


def _wanted(snapshot: Snapshot, current: StoreMap, on_probation: list[str]) -> list[str]:
    """Who should own ranges. The last member cannot be drained."""
    ready = snapshot.alive.intersection(snapshot.records).difference(snapshot.waiting, on_probation)
    return sorted({*current.nodes, *ready} - snapshot.unwanted or current.nodes)


def _least_protocol(snapshot: Snapshot) -> int:
    """Once all nodes are upgraded, an older one would take a share that no executor can use."""
    spoken = min(
        snapshot.records[n].protocol if n in snapshot.records else 0 for n in snapshot.nodes
    )
    return max(spoken, snapshot.least_protocol)


def _mark_opened(snapshot: Snapshot, current: StoreMap) -> Change:
    protocol = _least_protocol(snapshot)
    needs = NEEDS + b"%d" % protocol if protocol else b""
    return Change(snapshot.unchanged(MAP, OPENED), {OPENED: b"%d" % current.handover + needs})


def _publish(snapshot: Snapshot, new: StoreMap, cause: str) -> Change:
    put = {MAP: storemap.encode_map(new)}
    delete = () if snapshot.map else (OPENED,)
    return Change(snapshot.unchanged(MAP), put, delete, f"map {new.version}: {cause}")


def _publish_step(snapshot: Snapshot, old: StoreMap, new: StoreMap, cause: str) -> Change:
    if snapshot.handed_over:
        return _publish(snapshot, structs.replace(new, elders=old.owning, departed=()), cause)
    new = structs.replace(new, handover=old.handover, givers=old.givers)
    return replace(_publish(snapshot, new, cause), expect=snapshot.unchanged(MAP, OPENED))


def _purpose(old: StoreMap, new: StoreMap, wanted: dict[str, int]) -> str:
    before, after = old.shares(), new.shares()
    leaving = [f"{node} drains" for node in old.nodes if node not in wanted]
    gaining = [f"{node} joins" for node in after if after[node] > before.get(node, -1)]
    return _listed(leaving or (gaining if len(old.owners) == len(new.owners) else []))


def _listed(items: list[str]) -> str:
    more = f" and {len(items) - MAX_NAMED} more" if len(items) > MAX_NAMED else ""
    return ", ".join(items[:MAX_NAMED]) + more or "the ranges are split"
