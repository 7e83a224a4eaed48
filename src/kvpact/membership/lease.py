"""What one node may serve, and until when. Snapshots go in and transactions come out: no I/O and
no clock.

A node serves by the last snapshot that showed it alive and not waiting, for LEASE_S from when it
asked for that snapshot. `editor` says why no other node serves its ranges meanwhile, and `history`
why the snapshot can be believed. That is for plain keys. For placed keys it goes on by that
snapshot until it has a lease by another, and so does the next process at its socket.

    unregistered --registers--> waiting --is vouched for--> serving --is drained--> ended
         ^------- a lease's time without a snapshot, an eviction, or a restored etcd
"""

from collections.abc import Callable, Container, Iterable
from dataclasses import replace
from math import inf
from random import Random
from typing import NamedTuple

from msgspec import json, structs

from kvpact.membership import storemap, succession
from kvpact.membership.continuity import Continuity
from kvpact.membership.editor import MapEditor
from kvpact.membership.fence import SHOWS_RANGES, Lease, PlacedPermit, permit_of, salts_of
from kvpact.membership.history import LastServed, Memory, close_roll_call
from kvpact.membership.registry import (
    ALIVE,
    DRAIN,
    MAP,
    MAX_VOUCHED,
    NODES,
    OPENED,
    RESTORED,
    WAITING,
    Change,
    NodeRecord,
    Snapshot,
    Waiting,
)
from kvpact.membership.silences import Silences
from kvpact.membership.storemap import StoreMap
from kvpact.membership.timing import ALIVE_TTL_S, LEASE_S, PROBATION_S, ROUND_S, SLOW_S
from kvpact.membership.trail import Trail
from kvpact.timing import RECOVERY_S

MAX_HURRIED = 4  # while more nodes wait to be vouched for, they ask etcd at their usual pace
MAX_TRAILS = 64
MAX_LOADS = 3  # starts in a row that keep a node's ranges, if none gets as far as serving


class Applicant(NamedTuple):
    """What a node says of itself."""

    address: str
    socket_id: str
    capacity_bytes: int
    arena_id: str = ""  # random, and new whenever the node starts empty
    keeps_blocks: bool = True
    protocol: int = 0
    shm_id: str = ""  # of its /dev/shm, where it has revoked the witness of any other directory
    follows: str = ""  # the `arena_id` of an earlier node on this machine, whose note it has found


class LeaseKeeper:
    def __init__(self, node: Applicant, memory: Memory, resumed: bool, rng: Random) -> None:
        """`resumed` says that the node has an earlier process's blocks. `memory` may be any
        earlier one."""
        is_own = memory.is_of(node.arena_id, resumed)
        self._vouches_until_s = memory.leased_until_s if is_own else 0
        self._last_seen = memory.version, memory.stamp
        self._vouched_call = ""  # a roll call that it has answered by then
        memory = memory.inherited(node.arena_id, resumed)
        last = memory.last
        if last and not _may_go_on(node, last, is_own):
            last = None
        self.remembered = last.snapshot() if last else None  # for `Fence.resume`
        self.lease, self.permit = Lease(), PlacedPermit()
        if last and self.remembered:
            self.permit = permit_of(self.remembered, node.address, last.contents_id)
        # It must be saved before the lease and the permit are put into force.
        self.memory = structs.replace(memory, last=last)
        self.obstacle = "it has not reached etcd"  # why the last snapshot gave no lease
        self.departed: list[str] = []  # plain keys wait for one of them: see `succession`
        self.registered = False  # its key under ALIVE should be kept alive
        self.busy = False  # the next snapshot is wanted soon
        self.probation_ends_s = -inf  # a snapshot is wanted then, too
        self.reads_all = False  # the next snapshot should be whole
        self.leaving = False  # it was drained while this process ran
        self.drained = False  # and etcd has been told, so the process should end
        self.resumes_s = inf  # when it serves by `remembered`, if etcd has not answered
        self.continuity = Continuity()
        self.copied: Callable[[], int] = lambda: 0  # see `Handover`
        self.misses_giver: Callable[[], bool] = lambda: False  # likewise
        self._served_unasked = False
        self._follows_lock_out = memory.locked_out
        self._trails: dict[Trail, float] = {}  # from ranks, and when each came
        self._node, self._resumed, self.rng = node, resumed, rng
        self._silences = Silences()
        self._editor = MapEditor(self._silences, rng)
        self._incarnation = ""  # of a registration since which the node has stayed in touch
        self._has_served = self._saw_outage = False
        self._slow_snapshots = 0  # in a row
        self._is_slow = False  # at some time since it last served
        self._asked_s = -inf
        self._restored_revision = 0
        self._key = 0  # the revision of its key under ALIVE, as last seen
        self._salted: tuple[object, ...] = ()  # what the salts below were made from
        self._salts = self.lease.salts
        self._alert_until_s = -inf  # after a map another is likely, so it reads etcd more often

    @property
    def suspects(self) -> list[str]:
        """The silent nodes to probe."""
        return self._silences.suspects() if self.reads_all else []

    def note_locked_out(self, nodes: Iterable[str], now: float) -> None:
        self._silences.note_locked_out(nodes, now)

    def note_own_lock_out(self) -> Snapshot | None:
        """Returns what to put into force, so that the next process knows."""
        if self.memory.locked_out or not (last := self.memory.last):
            return None
        self.memory = structs.replace(self.memory, locked_out=True)
        return last.snapshot()

    def hear(self, trail: Trail, now: float) -> None:
        """From any thread. A rank repeats its trail, so one that finds no room comes again."""
        if len(self._trails) < MAX_TRAILS:
            self._trails.setdefault(trail, now)

    def catch_up(self, packed_map: bytes) -> Snapshot | None:
        """With another node's map, while etcd is away: ranks may have that map, and send this node
        placed keys of ranges that it has gained. Returns what to put into force, if anything."""
        if not (self.permit.tenure and (last := self.memory.last)):
            return None
        later = structs.replace(last, packed_map=packed_map)
        try:
            own, snapshot = last.snapshot().map, later.snapshot()
        except ValueError:
            return None
        new, permit = snapshot.map, permit_of(snapshot, last.address, last.contents_id)
        if not (own and new and new.era == own.era and permit.tenure == self.permit.tenure):
            return None
        if not new.descends_from(*storemap.MAP_ID.unpack(own.id)):
            return None
        seen = {"version": new.version, "stamp": new.stamps[-1]} if self.memory.eras else {}
        self.permit, self.memory = permit, structs.replace(self.memory, last=later, **seen)
        return snapshot

    def observe(
        self, snapshot: Snapshot, asked_s: float, now: float, refusing: Container[str]
    ) -> Change | None:
        """Put `lease` into force before making the change. `refusing` is what probes found."""
        address, record = self._node.address, snapshot.records.get(self._node.address)
        if self._follows_lock_out and snapshot.map:  # the others could not announce their restarts
            self._follows_lock_out = False
            self._silences.note_locked_out(snapshot.map.nodes, now)
        self._silences.note(snapshot, refusing, now)
        self._served_unasked |= self.permit.tenure > 0 and now >= self.resumes_s
        self._follow_last_lease(snapshot.map, now)
        restored_revision = snapshot.revisions.get(RESTORED, 0)
        if (memory := self.memory.about(snapshot.map)) is not self.memory:
            self.memory, self.permit = memory, PlacedPermit()
            self._incarnation, self.lease = "", Lease()
        contradicted = self._ranks_contradict(snapshot, asked_s) or self.memory.contradicts(
            snapshot
        )
        gone_back = contradicted and not restored_revision
        if (
            now - self._asked_s > LEASE_S
            or restored_revision > self._restored_revision
            or gone_back
        ):
            self._incarnation, self.lease = "", Lease()
        # Only if etcd itself stands still does a node's key outlast a lease. The node itself may
        # have been paused after an answer, and have made a new key since.
        key, self._key = self._key, snapshot.revisions.get(ALIVE + address, 0)
        outlasted = 0 < key == self._key and asked_s - self._asked_s > LEASE_S
        was_long = now - self._asked_s > RECOVERY_S + ALIVE_TTL_S
        self._saw_outage |= self._has_served and (outlasted or was_long)
        self._asked_s, self._restored_revision = asked_s, restored_revision
        self._slow_snapshots = self._slow_snapshots + 1 if now - asked_s > SLOW_S else 0
        self._is_slow |= self._slow_snapshots > 1
        self.registered = self.busy = False
        self.reads_all = address in snapshot.editors or address == snapshot.first_waiting
        self.reads_all |= self.misses_giver()
        if snapshot.least_protocol > self._node.protocol:
            self.obstacle, self.lease = "the store has been upgraded; upgrade this node", Lease()
            return None
        if gone_back:
            self.obstacle = "etcd has gone back in time"
            cause = "etcd has gone back in time, so the store stops"
            return Change(snapshot.unchanged(MAP, RESTORED), {RESTORED: b""}, cause=cause)
        if address in snapshot.unwanted and not (snapshot.map and address in snapshot.map.nodes):
            return self._stay_out(snapshot, record)
        if not (record and record.incarnation == self._incarnation and address in snapshot.alive):
            return self._register(snapshot, record, now)
        if address in snapshot.waiting:
            return self._wait(snapshot, now)
        if snapshot.restored:  # having been vouched for before the restore no longer counts
            return self._register(snapshot, record, now)
        return self._serve(snapshot, record, asked_s, now)

    def _ranks_contradict(self, snapshot: Snapshot, asked_s: float) -> bool:
        """A trail that came after the snapshot was asked for may just be newer."""
        due = [trail for trail, heard_s in self._trails.copy().items() if heard_s < asked_s]
        for trail in due:
            if trail.contradicts(snapshot.map):
                return True
            del self._trails[trail]
        return False

    def _follow_last_lease(self, current: StoreMap | None, now: float) -> None:
        """The last process's lease counts while it lasts, and each map follows from the last."""
        lasts = 0 < self._vouches_until_s - now <= LEASE_S
        if lasts and current and current.descends_from(*self._last_seen):
            self._last_seen = storemap.MAP_ID.unpack(current.id)
        else:
            self._vouches_until_s = 0

    def _stay_out(self, snapshot: Snapshot, record: NodeRecord | None) -> Change | None:
        """Only the process that was drained ends, so that a supervisor's next one stays up."""
        address, self.lease = self._node.address, Lease()
        self._give_up_tenure()
        self.memory = structs.replace(self.memory, strayed=True)  # so it counts as gone for good
        self.obstacle = f"it was drained; `kvpact drain --undo {address}` lets it join again"
        self.leaving = self._has_served
        self.drained = self.leaving and not (record and record.socket_id == self._node.socket_id)
        # By the time that this is committed, the node has stopped and has saved that it has.
        heard = {DRAIN + address: b""} if address in snapshot.unheard else {}
        self.drained &= not heard
        expect = snapshot.unchanged(MAP, NODES + address, DRAIN + address)
        if record and record.socket_id == self._node.socket_id:
            return Change(expect, heard, (NODES + address, ALIVE + address, WAITING + address))
        return Change(expect, heard) if heard else None

    def _register(self, snapshot: Snapshot, old: NodeRecord | None, now: float) -> Change | None:
        address, socket_id = self._node.address, self._node.socket_id
        takes_over = old is not None and old.socket_id != socket_id
        if takes_over and address not in self._silences.stopped():
            self.obstacle = f"a node on another machine or socket is registered as {address}"
            self._give_up_tenure()
            return None
        why_anew = self._why_anew(snapshot, old) if old else ""
        self.obstacle = "it is registering in etcd"
        self._silences.forget()
        self.continuity.hurry()
        put = {ALIVE + address: b""}
        if old and old.incarnation == self._incarnation and now < self.lease.until_s:
            record = old  # etcd dropped the key too soon; the node serves on meanwhile
        else:
            self._incarnation, self.lease = self.rng.randbytes(12).hex(), Lease()
            contents_id = (
                old.contents_id if old and not why_anew else SHOWS_RANGES + self._incarnation
            )
            version = snapshot.map.version if snapshot.map else 0
            record = NodeRecord(
                self._incarnation,
                socket_id,
                contents_id,
                version,
                self._node.capacity_bytes,
                on_probation=snapshot.map is not None and address in snapshot.map.lost,
                arena_id=self._node.arena_id,
                keeps_blocks=self._node.keeps_blocks,
                protocol=self._node.protocol,
                has_saved=False,
                copied=0,
                shm_id=self._node.shm_id,
                follows=self._node.follows,
            )
            # It answers a roll call at once, since its key may not last until its next round.
            first = snapshot.waiting.get(snapshot.first_waiting)
            put[WAITING + address] = json.encode(
                self._answer(first.caller if first else "", snapshot)
            )
        put[NODES + address] = json.encode(record)
        self.probation_ends_s = now + PROBATION_S if record.on_probation else -inf
        expect = snapshot.unchanged(MAP, NODES + address)
        # A new map also lets a backup from before it be noticed.
        if snapshot.map and why_anew:
            new = storemap.begin_tenure(snapshot.map, address, self.rng)
            if address in new.nodes:
                new = storemap.seize(new, snapshot.handed_over)
                new = succession.carry_elders(snapshot, new, [address], record)
                expect |= snapshot.unchanged(OPENED)
            cause = f"{address} {why_anew}, so it starts empty"
        elif snapshot.map and old and self._changes_directory(snapshot, old):
            new = storemap.next_version(snapshot.map, self.rng)
            cause = f"{address} has other blocks than before"
        else:
            return Change(expect, put)
        put[MAP] = storemap.encode_map(new)
        return Change(expect, put, cause=f"map {new.version}: {cause}")

    def _why_anew(self, snapshot: Snapshot, old: NodeRecord) -> str:
        """Why the node may not go on in the tenure of this record; empty if it may."""
        if old.socket_id != self._node.socket_id:
            return "is another machine"
        if old.contents_id.startswith(SHOWS_RANGES) and old.copied is None:
            self._give_up_tenure()
            return "was served by an earlier release meanwhile"
        # A node that started empty and has had no lease yet still finds its predecessor's record.
        known = ("", self._node.arena_id, self.memory.last.arena_id if self.memory.last else "")
        if self._resumed and old.arena_id not in known:
            self._give_up_tenure()
            return "was served by another node meanwhile"
        # Either may return, and serve in its tenure before it has reached etcd. A node that has
        # done so itself has ruled that out: see `_may_go_on`.
        tenure = snapshot.map.tenure_of.get(self._node.address) if snapshot.map else None
        went_on = self._served_unasked and self.permit.tenure == tenure
        if self._changes_directory(snapshot, old) and not (self._resumed or went_on):
            self._give_up_tenure()
            return "does not have the data directory that it had before"
        return "served by a map that etcd has lost" if self._has_undone_blocks(snapshot) else ""

    def _changes_directory(self, snapshot: Snapshot, old: NodeRecord) -> bool:
        """To another, to none or from none."""
        is_member = snapshot.map is not None and self._node.address in snapshot.map.nodes
        has_one = old.keeps_blocks or self._node.keeps_blocks
        return is_member and has_one and old.arena_id not in ("", self._node.arena_id)

    def _has_undone_blocks(self, snapshot: Snapshot) -> bool:
        has_blocks = self._resumed or self._has_served or self.memory.last is not None
        return has_blocks and self.memory.was_undone(snapshot.map)

    def _give_up_tenure(self) -> None:
        self.permit, self.memory = PlacedPermit(), structs.replace(self.memory, last=None)

    def _wait(self, snapshot: Snapshot, now: float) -> Change | None:
        """The first waiting node calls the roll once nobody is left to vouch; the others answer."""
        address, first = self._node.address, snapshot.first_waiting
        # One node in a hurry is enough to end a roll call. All of them would swamp a weak etcd.
        self.lease, self.registered = Lease(), True
        self.busy = address == first or len(snapshot.waiting) <= MAX_HURRIED
        self.obstacle = "it waits for other nodes to confirm that etcd is current"
        calls = address == first and snapshot.whole and snapshot.alive.issubset(snapshot.waiting)
        caller = self._incarnation if calls else snapshot.waiting[first].caller
        answer = self._answer(caller, snapshot)
        if caller and answer != snapshot.waiting[address]:
            key = WAITING + address
            return Change(snapshot.unchanged(key, NODES + address), {key: json.encode(answer)})
        if calls:
            if snapshot.processes:  # a balancer may lead to the same member many times in a row
                self.continuity.hurry()
            unbroken = self.continuity.is_proved(snapshot, now - self._silences.alive_s(address))
            return close_roll_call(snapshot, address, self._silences, self.rng, unbroken)
        return None

    def _answer(self, caller: str, snapshot: Snapshot) -> Waiting:
        remembers = False
        if current := snapshot.map:
            remembers = self.memory.vouches_for(current.era) if current.era else self._resumed
        if self._vouches_until_s and remembers:
            self._vouched_call = caller
        within_lease = remembers and caller != "" and caller == self._vouched_call
        return Waiting(
            caller, remembers, self._has_served, self._saw_outage, self._is_slow, within_lease
        )

    def _serve(
        self, snapshot: Snapshot, record: NodeRecord, asked_s: float, now: float
    ) -> Change | None:
        address, current = self._node.address, snapshot.map
        salted = (current, address, record.contents_id, snapshot.handed_over)
        if salted != self._salted or not self.permit.map_id:
            self.permit = permit_of(snapshot, address, record.contents_id)
        if salted != self._salted:
            # A step is likely to be followed by another; a new era or an eviction is not.
            new_era = current and self.memory.eras[-1:] not in ((), (current.era,))
            if not (new_era or (current and current.seized == current.version)):
                self._alert_until_s = now + 2 * ROUND_S
            self._salted, self._salts = salted, salts_of(*salted)
        self.lease, self._saw_outage = Lease(asked_s + LEASE_S, self._salts), False
        self._is_slow = False
        self.memory = self.memory.after(snapshot, address, record, self._node.shm_id)
        self.obstacle, self.registered, self._has_served, self.leaving = "", True, True, False
        self.busy = current is None or not snapshot.handed_over or now < self._alert_until_s
        self.departed = succession.awaited(snapshot)
        self.busy &= not self.departed or now < self._alert_until_s
        saved = record.applied if record.has_saved else 0
        if current and not snapshot.handed_over and saved < current.must_hear(address):
            record = structs.replace(record, applied=current.version, has_saved=True)
            return _rewrite(snapshot, address, record)
        copied = self.copied()
        if any(move.taker == address and move.version <= copied for move in snapshot.copying):
            return _rewrite(snapshot, address, structs.replace(record, copied=copied))
        # The node says so itself, since its key under ALIVE would outlive it by two seconds.
        if record.on_probation and now >= self.probation_ends_s:
            return _rewrite(snapshot, address, structs.replace(record, on_probation=False))
        if snapshot.whole and address in snapshot.editors:
            change = self._editor.propose(snapshot, now)
            self.busy |= self._editor.busy
            return change or _vouch(snapshot) or self.continuity.listing(snapshot, asked_s)
        return _vouch(snapshot)


def _may_go_on(node: Applicant, last: LastServed, has_its_blocks: bool) -> bool:
    """Whether the node may serve in that tenure without asking etcd.

    A tenure belongs to one socket, which no two processes have at once. But a directory outlives
    its process. So a node without the tenure's blocks must know that they can never return: they
    were in no directory, or it has revoked that directory's witness.
    """
    if (last.socket_id, last.address) != (node.socket_id, node.address):
        return False
    if last.contents_id.startswith(SHOWS_RANGES) != last.shows_ranges:  # it had other names
        return False
    # Up to release 0.4, a directory could go on in the tenure of a node that had none.
    never_kept = not node.keeps_blocks and last.shm_id != ""
    return has_its_blocks or never_kept or last.shm_id == node.shm_id


def _rewrite(snapshot: Snapshot, address: str, record: NodeRecord) -> Change:
    return Change(snapshot.unchanged(NODES + address), {NODES + address: json.encode(record)})


def _vouch(snapshot: Snapshot) -> Change | None:
    keys = tuple(WAITING + node for node in list(snapshot.waiting)[:MAX_VOUCHED])
    return Change(snapshot.unchanged(*keys), delete=keys) if keys else None


def keep_ranges(snapshot: Snapshot, node: Applicant, away_s: float) -> Change | None:
    """Starts the count towards the node's eviction again, and makes it `away_s` longer. No process
    may be serving at the node's socket."""
    if not (record := _record_to_keep(snapshot, node)):
        return None
    record = structs.replace(record, incarnation="stopped", away_s=max(record.away_s, away_s))
    return _step_aside(snapshot, node.address, record)


def keep_while_loading(snapshot: Snapshot, node: Applicant, load: str) -> Change | None:
    """Starts that count again, unless the node fails at every start. `load` names this one."""
    if not (record := _record_to_keep(snapshot, node)):
        return None
    loads = record.loads + (record.incarnation != load)
    record = structs.replace(record, incarnation=load, loads=loads)
    return _step_aside(snapshot, node.address, record) if loads <= MAX_LOADS else None


def _record_to_keep(snapshot: Snapshot, node: Applicant) -> NodeRecord | None:
    record = snapshot.records.get(node.address)
    is_own = record is not None and record.socket_id == node.socket_id
    return record if is_own and snapshot.may_restart(node.address) else None


def _step_aside(snapshot: Snapshot, address: str, record: NodeRecord) -> Change:
    return replace(_rewrite(snapshot, address, record), delete=(ALIVE + address, WAITING + address))
