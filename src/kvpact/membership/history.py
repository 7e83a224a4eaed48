"""How nodes notice that etcd has gone back in time. Pure: no I/O and no clock.

A restored etcd can show a node owning ranges that have since been written elsewhere. To a node
that was away all along it looks like an etcd that was merely down, so only others can tell:

- Every node keeps a `Memory` of the latest map that it served by, in its data directory too. One
  that finds etcd without that map stops the store, and a new era begins with every range empty.
- Ranks tell the nodes of the latest map that they have seen, which counts in the same way.
- A node that starts, or was out of touch for a whole lease, serves nothing until a node that holds
  a lease has vouched for this etcd.
- If none holds a lease, the first waiting node calls the roll. The era goes on only if every member
  remembers it and misses nothing. Any one of them may have evicted the others and taken their
  writes, so no majority is enough. Otherwise a new era begins, in which only placed keys are kept.
- No member is missed if etcd itself has never stopped: see `continuity`.
- A node that has restarted within its last lease vouches as if it had gone on running.
- Ranges that are taken from a node without its knowledge stay closed until every member has saved
  that map, or has outlived its lease. So whoever can vouch knows of them.
- Newcomers take over no plain keys unless a member knows of it: see `succession`.
"""

from collections.abc import Collection
from dataclasses import replace
from random import Random

from msgspec import Struct, structs

from kvpact.membership import storemap, succession
from kvpact.membership.fence import SHOWS_RANGES
from kvpact.membership.registry import (
    MAP,
    NODES,
    OPENED,
    RESTORED,
    WAITING,
    Change,
    NodeRecord,
    Snapshot,
    read_snapshot,
)
from kvpact.membership.silences import Silences
from kvpact.membership.storemap import MAX_ERAS, StoreMap
from kvpact.membership.timing import LEASE_OVER_S, OBJECTION_S, RESTART_S, ROLL_CALL_S
from kvpact.membership.trail import Trail

MAX_OTHER_STORES = 8


class LastServed(Struct, frozen=True):
    """What the next process at this socket needs to serve placed keys before it has a lease."""

    socket_id: str
    address: str
    contents_id: str
    packed_map: bytes
    retired: frozenset[bytes]
    arena_id: str = ""  # that the node's record named
    shm_id: str = ""  # see `Applicant`; empty up to release 0.4
    shows_ranges: bool = False  # its names did, which they never do up to release 0.5

    def snapshot(self) -> Snapshot:
        """It has only the map and the retired generations. Raises ValueError."""
        bare = read_snapshot({MAP: (self.packed_map, 0)}, whole=False, alive_count=0)
        return replace(bare, retired=self.retired)


class Memory(Struct, frozen=True):
    eras: tuple[
        str, ...
    ] = ()  # that the node has served in, or that led to those; the latest is last
    version: int = 0
    stamp: int = 0
    retired: int = 0  # how many generations
    last: LastServed | None = None  # the only part that a process without the blocks inherits
    arena_id: str = ""  # of the blocks that it was saved with; empty up to release 0.3
    origin: str = ""  # of the store that all this is about; likewise
    others: "tuple[Memory, ...]" = ()  # of stores with the same name, in other etcds
    strayed: bool = False  # the node has since served in one of those, or has been drained
    host_name: str = ""  # that its socket's id was made with
    leased_until_s: float = 0  # if the process was stopped: by the clock of the machine's boot
    locked_out: bool = False  # of etcd, since it last served

    def inherited(self, arena_id: str, resumed: bool) -> "Memory":
        """What a new process may believe. A memory that was saved with other blocks may be a
        backup, which says nothing of what the node has seen since."""
        origin = self.origin
        if self.last and not origin:
            origin = storemap.unpack_map(self.last.packed_map).origin
        own = self if self.is_of(arena_id, resumed) else Memory(last=self.last)
        own = structs.replace(own, locked_out=self.locked_out)
        return structs.replace(own, arena_id=arena_id, origin=origin, leased_until_s=0)

    def is_of(self, arena_id: str, resumed: bool) -> bool:
        return resumed and self.arena_id in ("", arena_id)

    def about(self, current: StoreMap | None) -> "Memory":
        """The memory of this map's store. The history of one store says nothing of another's."""
        if current is None or not current.era or not self.origin or self._is_about(current):
            return self
        found = next((other for other in self.others if other._is_about(current)), Memory())
        others = [other for other in self.others if other is not found]
        if self.eras:
            others.append(structs.replace(self, last=None, others=()))
        kept = tuple(others[-MAX_OTHER_STORES:])
        return structs.replace(found, arena_id=self.arena_id, origin=current.origin, others=kept)

    def _is_about(self, current: StoreMap) -> bool:
        return current.origin == self.origin or current.era in self.eras

    def after(self, snapshot: Snapshot, address: str, record: NodeRecord, shm_id: str) -> "Memory":
        current = snapshot.map
        if current is None or not current.era:
            return self
        who = record.socket_id, address, record.contents_id
        last = LastServed(*who, snapshot.packed_map, snapshot.retired, record.arena_id, shm_id)
        last = structs.replace(last, shows_ranges=record.contents_id.startswith(SHOWS_RANGES))
        # It has had no plain keys. If this etcd is only a copy, it must not stop the original.
        if not self.eras and _has_only_newcomers(snapshot, current):
            return structs.replace(self, last=last, origin=current.origin, locked_out=False)
        return Memory(
            tuple(dict.fromkeys((*current.past_eras, *self.eras, current.era)))[-MAX_ERAS:],
            current.version,
            current.stamps[-1],
            len(snapshot.retired),
            last,
            self.arena_id,
            current.origin,
            tuple(structs.replace(other, strayed=True) for other in self.others),
        )

    def vouches_for(self, era: str) -> bool:
        """The other store that a node has served in may have been this one's successor, in an etcd
        that was emptied and has been restored since."""
        return self.eras[-1:] == (era,) and not self.strayed

    def contradicts(self, snapshot: Snapshot) -> bool:
        """Whether etcd lacks something that the node has seen in it."""
        current = snapshot.map
        if current is None or not current.era:
            return bool(self.eras)
        lacks_retired = self.eras[-1:] == (current.era,) and len(snapshot.retired) < self.retired
        return lacks_retired or Trail(self.eras, self.version, self.stamp).contradicts(current)

    def was_undone(self, current: StoreMap | None) -> bool:
        """Whether etcd's map may descend from a backup that is older than this node's last map.

        That matters in an era that kept its placed keys: the old map would give the node's blocks
        the names that they had before, though some have been replaced since.
        """
        if self.last and not self.eras:  # nothing would contradict an etcd that lacks this map
            inherited = storemap.unpack_map(self.last.packed_map)
            return not (current and current.descends_from(*storemap.MAP_ID.unpack(inherited.id)))
        if current is None or current.kept_era is None:
            return False
        return not current.descends_from(self.version, self.stamp)


def _has_only_newcomers(snapshot: Snapshot, current: StoreMap) -> bool:
    """They have begun an era without the owners, and have yet to evict them or to succeed them."""
    began = current.kept_era is not None and set(snapshot.editors).isdisjoint(current.owning)
    return began or bool(succession.awaited(snapshot))


def close_roll_call(
    snapshot: Snapshot, caller: str, silences: Silences, rng: Random, unbroken: bool
) -> Change | None:
    """The change that lets `caller` serve, and so vouch for the others; None while it must wait.

    Absent members get a whole lease to appear. That is time to restart, and any lease from a lost
    etcd ends within it. They get longer if they may be behind a short break, or if the whole store
    is being restarted. None is needed if etcd has run `unbroken`, as `continuity` proves.
    """
    waited_s = silences.alive_s(caller)
    current, call = snapshot.map, snapshot.records[caller].incarnation
    answers = {node: answer for node, answer in snapshot.waiting.items() if answer.caller == call}
    members = current.nodes if current else ()
    absent = [node for node in members if node not in answers]
    # The members of a map with no era could not announce their restart.
    patience_s = RESTART_S if current and not current.era else LEASE_OVER_S
    if not answers.keys() >= snapshot.alive and waited_s <= ROLL_CALL_S:
        return None
    remembered = any(answer.remembers for answer in answers.values())
    vouched = (unbroken and remembered) or any(answer.within_lease for answer in answers.values())
    if (snapshot.restored or (absent and not vouched)) and waited_s <= patience_s:
        return None
    # A node that joined after a backup is no member, but may know better. Behind a proxy that hides
    # etcd's processes, nodes that were serving do not wait for it, or every short break would.
    may_be_new = snapshot.processes or not any(answer.interrupted for answer in answers.values())
    if current and current.era and may_be_new and not vouched and waited_s <= OBJECTION_S:
        return None
    all_vouch = vouched or (not absent and all(answers[node].remembers for node in members))
    proof_may_come = remembered and snapshot.processes and waited_s <= LEASE_OVER_S
    expect = snapshot.unchanged(MAP, RESTORED, NODES + caller)
    delete = (WAITING + caller, RESTORED, *(() if current else (OPENED,)))
    if snapshot.restored:
        cause = "etcd has gone back in time, so every range starts empty"
        if current:
            new = storemap.begin_era(current, rng)
        else:
            new = storemap.first_map(snapshot.capacities(sorted(answers)), rng)
    elif current is None or (all_vouch and current.era):
        return Change(expect, delete=delete)
    elif all_vouch:
        new, cause = storemap.begin_era(current, rng, keep_blocks=True), "the map is upgraded"
    elif proof_may_come or _awaits(snapshot, absent, silences, waited_s):
        return None
    else:
        new = storemap.forget_plain_keys(current, rng)
        cause = "not every member can show that etcd is current, so plain keys start empty"
    return Change(expect, {MAP: storemap.encode_map(new)}, delete, f"map {new.version}: {cause}")


def _awaits(
    snapshot: Snapshot, absent: Collection[str], silences: Silences, waited_s: float
) -> bool:
    """Whether the absent members get more time than a lease."""
    answers = snapshot.waiting.values()
    if set(silences.locked_out()).intersection(absent) - snapshot.unwanted:
        return True
    # Short breaks alone must lose no block. After more than those, plain keys are due back.
    only_breaks = waited_s <= ROLL_CALL_S and not any(answer.saw_outage for answer in answers)
    if only_breaks and silences.awaited().intersection(absent):
        return True
    # Waiting for one node's planned restart must not become the outage of those that were serving.
    if any(answer.interrupted for answer in answers):
        return False
    # A node that is loading rewrites its record, and so starts the count again.
    away_s = {node: snapshot.records[node].away_s for node in absent if node in snapshot.records}
    return any(away_s[node] and silences.silent_s(node) <= away_s[node] for node in away_s)
