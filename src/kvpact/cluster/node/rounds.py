"""A node's loop over etcd. The simulation runs it as it is, with a clock and an etcd of its own.

Each round reads the keys, hands the map and the log to the `Member`, and makes at most one change:
it registers the node, puts back what etcd has lost, rewrites the node's report, or edits the map.
In a large store most nodes leave most rounds out; see `attendance`.
"""

import logging
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from math import inf
from random import Random
from typing import Protocol, TypeVar

from msgspec import json, structs

from kvpact.cluster.etcd.client import EtcdError
from kvpact.cluster.etcd.log import EMPTY_SUM, EtcdLog
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.editor import MapEditor
from kvpact.cluster.map.registry import (
    AT,
    LIVE,
    MISSING,
    RESTARTING,
    Change,
    Record,
    Report,
    Snapshot,
    is_large,
    publish,
)
from kvpact.cluster.map.shares import Draft, renumbered
from kvpact.cluster.map.silences import Finding
from kvpact.cluster.map.storemap import Volume, names
from kvpact.cluster.node.attendance import Attendance, Role, record_ttl_s
from kvpact.cluster.node.member import Member, View
from kvpact.cluster.node.weight import (
    Choice,
    Earlier,
    Standing,
    earlier_in,
    is_unchanged,
    weigh,
)
from kvpact.cluster.timing import (
    ALIVE_TTL_S,
    CALL_TIMEOUT_S,
    HURRIED_ROUND_S,
    RESTART_S,
    ROUND_S,
    VISIT_S,
)
from kvpact.keys.identity import ID_BYTES
from kvpact.timing import RECOVERY_S

RECORDS_A_SECOND = 2500  # that one editor reads
NO_SPACE = "database space exceeded"

T = TypeVar("T")

log = logging.getLogger(__name__)


class TwinError(ValueError):
    """Another live process has the node's directory, or its address."""


class ForeignStoreError(ValueError):
    """The node's directory belongs to another store."""


class Host(Protocol):
    def now(self) -> float:
        """On a clock that counts pauses."""

    def on_loop(self, call: Callable[[], T]) -> T:
        """Waits for the node's loop, so a node whose loop is stuck falls silent and is evicted."""

    def save_map(self, packed_map: bytes) -> bool:
        """False if it could not. That costs only time, since an older map is never wrong."""

    def save_standing(self, standing: Standing) -> bool:
        """False if it could not."""

    def prepare(self, etcd: Etcd) -> None:
        """Before the first snapshot. It is called again if it raises EtcdError."""


class Rounds:
    def __init__(
        self,
        etcd: Etcd,
        member: Member,
        host: Host,
        rng: Random,
        standing: Standing,
        is_own_etcd: bool = True,
    ) -> None:
        """Without `is_own_etcd`, the node's last map was saved under other addresses of etcd."""
        self.is_own_etcd = is_own_etcd
        # Until it has joined: the nodes of the stores of other names that it has been in.
        self.companions: set[str] = set()
        self.trouble = ""  # why the node is not registered
        self.edits = False  # the map
        self._etcd, self._member, self._host, self._rng = etcd, member, host, rng
        self._log, self._editor = EtcdLog(etcd), MapEditor(rng)
        self._attendance = Attendance(rng)
        self._standing, self._choice = standing, Choice(0, is_final=False)
        self._earlier: Earlier | None = None
        self._weighed_for: object = None  # what it knew of the other nodes then
        self._may_rename = False
        self._has_begun = self._has_run_in_it = self._is_probing = False
        self._seen, self._is_saved = b"", True  # the map
        self._asked_s = -inf
        self._lease, self._kept_s, self._ttl_s = 0, -inf, 0
        self._listed_s = -inf  # when it last wrote who is missing
        self._alert_until_s = -inf  # after a map another is likely, so it reads etcd more often
        self._crowd_gap_s = 0.0
        self._patience_s = CALL_TIMEOUT_S  # doubles with each timeout before it has registered
        self._retry_gap_s = HURRIED_ROUND_S  # doubles with each failure in a row

    def run_one(self) -> float:
        """Returns how long to wait until the next. Raises TwinError or ForeignStoreError."""
        host, member, began_s = self._host, self._member, self._host.now()
        view, attendance = self._view(member.view), self._attendance
        if not attendance.is_due(_has_reason_to_visit(view), began_s):
            return ROUND_S
        try:
            gap_s = self._round(view)
        except EtcdError as error:
            self.trouble = member.etcd_trouble = str(error)
            gap_s, self._retry_gap_s = self._retry_gap_s, min(2 * self._retry_gap_s, ROUND_S)
            took_s = host.now() - began_s
            gap_s = max(gap_s - took_s, HURRIED_ROUND_S)  # a timeout counts as the gap
            if took_s >= CALL_TIMEOUT_S and not (self._lease or view.has_relocated):
                # A whole fleet may be starting, and swamping etcd. But a node that has moved must
                # register before the editors find its old address dead.
                gap_s += self._rng.uniform(0, self._patience_s)
                self._patience_s = min(2 * self._patience_s, 2 * VISIT_S)
        else:
            self._retry_gap_s = HURRIED_ROUND_S
        members = len(view.map.members) if view.map and not self.trouble else 0
        attendance.note_round(members, host.now())
        return max(gap_s, self._crowd_gap_s * self.edits)

    def _view(self, look: Callable[[], View]) -> View:
        """The map is saved before the node reports anything by it."""
        view = self._host.on_loop(look)
        if view.packed_map != self._seen:
            self._seen, self._is_saved = view.packed_map, False
            self._alert_until_s = self._host.now() + 2 * ROUND_S
        if not (self._is_saved or self.companions or view.lost):
            self._is_saved = self._host.save_map(view.packed_map)
        return view

    def _round(self, before: View) -> float:
        """Returns the gap until the next."""
        volume, asked_s = before.record.volume, self._host.now()
        if not self._has_begun:
            self._host.prepare(self._etcd)
        if asked_s > self._asked_s + ALIVE_TTL_S:
            self._etcd.forget()
        snapshot, self._asked_s = self._etcd.snapshot(volume), asked_s
        self._check_origin(snapshot, before)
        if change := self._pass_on_nodes(snapshot, before):
            self._etcd.commit(change)
            return 0.0
        if not self._choice.is_final:
            self._weigh(snapshot, before)
        self._crowd_gap_s = min(snapshot.live_count / RECORDS_A_SECOND, ROUND_S)
        role = self._attendance.choose(snapshot, volume.name, _needs_record(snapshot, before))
        own = snapshot.records.get(volume.name)
        own = own if own and own.process == before.record.process else None
        if not own:
            self._editor.note_dropped_record(self._kept_s + ALIVE_TTL_S)
        ttl_s = record_ttl_s(role, snapshot)
        is_registered = own is not None and role is not Role.AWAY and ttl_s == self._ttl_s
        # Busy rounds may skip it, but never by more than LONGEST_ROUND_S (see `silences`).
        if is_registered and asked_s >= self._kept_s + ROUND_S:
            self._etcd.keep_alive(self._lease)
            self._kept_s = asked_s
        view = self._view(partial(self._hand_over, snapshot, self._read_log(snapshot, before)))
        if view.log_sum != self._log.copy.sum:
            self._write_log(view)
        change = self._put_back(snapshot, before)
        self._may_rename |= view.has_relocated
        self._has_begun = True
        self.edits = is_registered and volume.name in snapshot.editors
        if role is Role.AWAY:
            self.trouble = ""
            self._probe([])
            change = change or (_withdrawal(snapshot, volume) if own else None)
        elif not (own or view.is_caught_up) and _is_newcomer(snapshot, volume):
            self.trouble = "it is catching up"  # with a share, ranks would take it for sick
        elif not (own and is_registered):
            change = change or self._register(snapshot, view.record, ttl_s)
        else:
            self.trouble = ""
            change = change or self._rewrite(snapshot, own, view) or self._edit(volume.name)
        if not self.trouble:
            self._may_rename = volume.has_directory
        if change and self._etcd.commit(change):
            if change.cause:
                log.info("%s", change.cause)
            return 0.0  # its effect is the next thing to act on
        is_busy = change or self.trouble or (self.edits and self._editor.busy)
        return HURRIED_ROUND_S if is_busy or asked_s < self._alert_until_s else ROUND_S

    def _check_origin(self, snapshot: Snapshot, view: View) -> None:
        """In the node's own etcd, a map of another origin shows that the store was founded anew.
        In any other it is a stranger's, which must get neither its blocks nor its revocations.
        Another etcd with no map may be a stranger's too: one that is new, or was just emptied.
        So is a store of a new name, unless the node's own store is being given that name."""
        members = names(snapshot.map.members) if snapshot.map else ()
        if members and self.companions and self.companions.isdisjoint(members):
            raise ForeignStoreError(
                "this node's folders belong to a store of another name. Correct --join, or empty "
                "its data directory and its drives"
            )
        self.companions = set()
        if view.map and not (snapshot.map or self.is_own_etcd):
            raise ForeignStoreError(
                "this directory belongs to a store of the same name in another etcd, and this etcd "
                "has none. Correct --join, or empty the directory. To move the store here, add one "
                "of the old etcd's addresses to --join for this start"
            )
        if snapshot.map and not self.is_own_etcd:
            if view.map and view.map.id.origin != snapshot.map.id.origin:
                raise ForeignStoreError(
                    "this directory belongs to a store of the same name in another etcd. Correct "
                    "--join, or empty the directory. If it is the same store, founded anew, add "
                    "one of the old etcd's addresses to --join for this start"
                )
            self.is_own_etcd, self._is_saved = True, not self._seen  # with its new addresses

    def _pass_on_nodes(self, snapshot: Snapshot, view: View) -> Change | None:
        """Before the node gives up its map for that of a store that was founded anew, or after it
        has taken one that has lost nodes."""
        current, own = snapshot.map, view.map
        if not (current and own):
            return None
        if current.id.origin != own.id.origin and self._knows_store(view):
            (draft := Draft(current)).remember(own)
        elif view.lost and current.id == own.id:
            (draft := Draft(current)).absent.update({each.name: each for each in view.lost})
        else:
            return None
        new = draft.finish(self._rng)
        return publish(snapshot, new) if new else None

    def _knows_store(self, view: View) -> bool:
        """A node with no directory knows nothing of this store until it has run in it. Its last
        process may have been in another of the same name."""
        return view.record.volume.has_directory or self._has_run_in_it

    def _weigh(self, snapshot: Snapshot, view: View) -> None:
        """In a crowd the editors stand for all nodes, since a whole fleet may be starting."""
        own, saved, records = view.record, self._standing, snapshot.records
        current = snapshot.map or (view.map if self._knows_store(view) else None)
        if self._weighed_for == (known := (current and current.id, snapshot.live_count)):
            return
        earlier = self._earlier = self._earlier or earlier_in(current, own.volume)
        has_all = len(records) >= snapshot.live_count
        if current and not (has_all or snapshot.is_crowded or is_unchanged(own, earlier, saved)):
            records = self._etcd.snapshot().records
        self._choice = weight, is_final = weigh(own, earlier, saved, current, records.values())
        self._weighed_for = known
        standing = Standing(saved.name, own.memory_bytes, own.drives_bytes, weight)
        is_needed = saved.weight or own.drives_bytes or weight != own.memory_bytes
        if is_final and is_needed and standing != saved:
            self._standing = standing
            self._host.save_standing(standing)

    def _rename(self) -> bool:
        """For a node that has served, and whose id a copy of its folders has taken. Each of the two
        may have blocks that the other lacks, so neither may exit."""
        standing = structs.replace(self._standing, name=self._rng.randbytes(ID_BYTES).hex())
        if not (self._may_rename and self._host.save_standing(standing)):
            return False
        log.warning("another running node has this one's id, so it joins as %s", standing.name)
        self._standing, self._may_rename = standing, False
        self._host.on_loop(partial(self._member.rename, standing.name))
        return True

    def _hand_over(self, snapshot: Snapshot, entries: list[bytes]) -> View:
        self._member.weigh(self._choice)
        self._member.hear_etcd(snapshot.map, snapshot.packed_map, entries)
        return self._member.view()

    def _read_log(self, snapshot: Snapshot, view: View) -> list[bytes]:
        """What the node lacks of it."""
        if (snapshot.log_head or EMPTY_SUM) == view.log_sum:
            if self._log.copy.sum != view.log_sum:
                self._log.assume(self._member.log.entries[: view.log_count])
            return []
        self._log.read(snapshot.log_head)
        return self._member.log.lacks(self._log.copy.entries)

    def _write_log(self, view: View) -> None:
        """An etcd that is full must not keep the node from the rest of its round."""
        if lacking := self._log.copy.lacks(self._member.log.entries[: view.log_count]):
            try:
                self._log.append(lacking)
            except EtcdError as error:
                if NO_SPACE not in str(error):
                    raise

    def _put_back(self, snapshot: Snapshot, view: View) -> Change | None:
        """`view` is from before the snapshot, so a later map in it shows that etcd has gone back.

        The records of a backup are as old as its map, so they go. Running nodes write theirs again.
        """
        current, own = snapshot.map, view.map
        if current is None:
            latest = own if self._knows_store(view) else None
        else:
            self._has_run_in_it = True
            if not view.latest.follows(current.id):
                return None
            latest = own if own and own.id.follows(current.id) else current
        if latest is None:
            return None
        new = renumbered(latest, view.latest.version, self._rng)
        if view.latest.follows(latest.id):
            # Some maps are lost, in which any range may have moved. Walks must allow for that.
            new = structs.replace(new, since=(new.version,) * len(new.since))
        change = publish(snapshot, new, "etcd had lost the latest map")
        return replace(change, delete=(LIVE, AT, MISSING)) if current else change

    def _register(self, snapshot: Snapshot, record: Record, ttl_s: int) -> Change | None:
        """The keys of a process that has just died are replaced, once that is certain."""
        name, address = record.volume.name, record.volume.address
        rivals = [snapshot.records.get(name), snapshot.occupants.get(address)]
        others = [rival for rival in rivals if rival and rival.process != record.process]
        # A twin has no record if it is polled, or has lost etcd. So the map's word is checked too.
        members = snapshot.map.members if snapshot.map else ()
        listed = [m.address for m in members if m.name == name or m.address == address]
        listed = [at for at in listed if snapshot.is_large or at != address]
        listed *= not self._lease
        asked = [*(rival.volume.address for rival in others), *listed]
        findings = self._probe(asked) if asked else {}  # an editor whose record lapsed polls on
        self.trouble = "it is registering"
        for at in listed:
            if at not in findings:
                return None
            if (other := findings[at].record) and other.process != record.process:
                others += [other] * (other.volume.name == name or other.volume.address == address)
        for rival in others:
            found = findings.get(at := rival.volume.address, Finding())
            what = f"the address {at}" if at == address else f"this directory's id, at {at}"
            was_just_in = self._host.now() < self._kept_s + RECOVERY_S + ALIVE_TTL_S
            if was_just_in and at != address and record.started_s < rival.started_s:
                continue  # a copy has used this pause, and gives way once it sees this record
            if found.record and found.record.process == rival.process:
                if at != address and self._rename():
                    return None
                raise TwinError(
                    f"another running node has {what}; give each node its own --advertise, and a "
                    "directory that is no copy of another's"
                )
            if not (found.refused or found.record):
                self.trouble = f"another node has {what}, and does not answer"
                return None
        put = {
            LIVE + name: json.encode(record),
            AT + address: json.encode(structs.replace(record, report=Report())),
        }
        stale = {key for o in others for key in (LIVE + o.volume.name, AT + o.volume.address)}
        self._lease, self._kept_s = self._etcd.grant(ttl_s), self._host.now()
        self._ttl_s = ttl_s
        delete = (RESTARTING + name, *sorted(stale - put.keys()))
        return Change(snapshot.unchanged(*put), put, delete, lease=self._lease)

    def _rewrite(self, snapshot: Snapshot, own: Record, view: View) -> Change | None:
        """Only if that would change the map, so that a large store at rest writes nothing."""
        report, name = view.record.report, own.volume.name
        is_listed = view.map is not None and any(
            each.name == name and own.report.clean_at < each.version <= report.clean_at
            for each in view.map.holdings
        )
        is_wrong = own.report.clean_at > (view.map.version if view.map else 0)
        is_wrong |= own.rack != view.record.rack
        is_wrong |= (own.volume, own.is_weighed) != (view.record.volume, view.record.is_weighed)
        if not (is_listed or is_wrong or report.strays != own.report.strays):
            return None
        put = {LIVE + name: json.encode(view.record)}
        return Change(snapshot.unchanged(*put), put, lease=self._lease)

    def _edit(self, name: str) -> Change | None:
        if not self.edits:
            self._editor.stand_down()
            self._probe([])
            return None
        snapshot, editor = self._etcd.snapshot(), self._editor
        members, is_polling = snapshot.map.members if snapshot.map else (), is_large(snapshot.map)
        unasked = [name] if is_polling else snapshot.records
        asked = {m.name: m.address for m in members if m.name not in unasked}
        found = self._probe(list(asked.values()), is_polling)
        findings = {other: found[at] for other, at in asked.items() if at in found}
        was_outnumbered = editor.out_of_reach
        level = snapshot.map.least_level if snapshot.map else 0
        change = editor.propose(snapshot, findings, self._host.now(), level)
        if editor.out_of_reach and not was_outnumbered:
            log.warning(
                "%d of %d nodes are out of reach. This node may be the one that is cut off, so it "
                "evicts none; give up on those that are dead with `kvpact drain --gone`",
                editor.out_of_reach,
                len(members),
            )
        return change or (self._list_missing(snapshot, name, findings) if is_polling else None)

    def _list_missing(
        self, snapshot: Snapshot, name: str, findings: Mapping[str, Finding]
    ) -> Change | None:
        """For the operator's commands, which cannot tell from the records who is running."""
        present = {f.record.volume for f in findings.values() if f.record and f.in_touch}
        members = snapshot.map.members if snapshot.map else ()
        missing = frozenset(m.name for m in members if m not in present) - set(snapshot.records)
        if missing == snapshot.missing.get(name) or self._host.now() < self._listed_s + ROUND_S:
            return None
        self._listed_s = self._host.now()
        return Change(put={MISSING + name: json.encode(sorted(missing))}, lease=self._lease)

    def _probe(self, addresses: list[str], is_polling: bool = False) -> Mapping[str, Finding]:
        if not (addresses or self._is_probing):
            return {}
        self._is_probing = bool(addresses)
        return self._host.on_loop(partial(self._member.probe, addresses, is_polling))


def _is_newcomer(snapshot: Snapshot, volume: Volume) -> bool:
    """Whether it has no share yet, by its name or by its address."""
    current = snapshot.map
    return bool(
        current
        and volume.name not in names(current.members)
        and volume.address not in current.nodes
    )


def _has_reason_to_visit(view: View) -> bool:
    return not (view.is_polled and is_large(view.map) and view.record.is_weighed)


def _needs_record(snapshot: Snapshot, view: View) -> bool:
    is_member = snapshot.map is not None and view.record.volume in snapshot.map.members
    is_awaited = view.record.volume.name in snapshot.restarting
    return is_awaited or not (is_member and view.is_polled)


def _withdrawal(snapshot: Snapshot, volume: Volume) -> Change:
    keys = LIVE + volume.name, AT + volume.address
    return Change(snapshot.unchanged(*keys), delete=keys)


def step_aside(etcd: Etcd, record: Record, was_drained: bool = False) -> None:
    """For a process that ends. A node with a directory is taken to be restarting, unless a drain
    has ended it. That drain may have been undone too late."""
    volume, name = record.volume, record.volume.name
    snapshot = etcd.snapshot(volume)
    members, own = snapshot.map.members if snapshot.map else (), snapshot.records.get(name)
    if own.process == record.process if own else volume in members:
        waits = name in names(members) and volume.has_directory and not was_drained
        put, lease = ({RESTARTING + name: b""}, etcd.grant(RESTART_S)) if waits else ({}, 0)
        keys = (LIVE + name, AT + volume.address) if own else ()
        etcd.commit(Change(snapshot.unchanged(AT + volume.address), put, keys, lease=lease))
