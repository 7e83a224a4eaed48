"""When the map changes. Snapshots go in and transactions come out: no I/O, no clock.

Nodes only write their own records. An editor folds all that these say into one new map, so nodes
that start together do not race. Several edit at once, and a compare-and-swap picks one proposal.
"""

from collections.abc import Collection, Mapping
from math import inf
from random import Random

from kvpact.cluster.map.registry import Change, Record, Snapshot, publish
from kvpact.cluster.map.shares import Draft, first_map
from kvpact.cluster.map.silences import Finding, Silences
from kvpact.cluster.map.storemap import StoreMap, Volume, names
from kvpact.cluster.timing import CALL_TIMEOUT_S, ROUND_S
from kvpact.protocol.version import LEVEL

# A handover needs one map on both sides, so each new map holds up those that are left. In a large
# store, holders' reports are therefore gathered for this long.
GATHERING_S = 5.0
MAX_NAMED = 8  # events in one line of the log

Records = Mapping[str, Record]  # of the nodes that are running, by name


class MapEditor:
    def __init__(self, rng: Random) -> None:
        self.busy = False  # the map is about to change, so the next snapshot is wanted soon
        self.out_of_reach = 0  # members that it does not evict, since they are the most
        self._silences, self._rng = Silences(), rng
        self._step_s = self._seen_s = -inf  # the second is when it first saw the present map
        self._founders: set[str] = set()  # that it has seen while there was no map
        self._stepped_from: object = None
        self._long_absent: Collection[Volume] | None = None  # since before most fell silent
        self._at_rest: object = None  # the last state that called for no change

    def note_dropped_record(self, due_s: float) -> None:
        """Its node's own has ended before that time, so the missing ones may have too."""
        self._silences.records_due_s = due_s

    def stand_down(self) -> None:
        """Other nodes edit, so it will not see a silent member return."""
        self._silences.forget()

    def propose(
        self, snapshot: Snapshot, findings: Mapping[str, Finding], now: float, level: int = 0
    ) -> Change | None:
        """For a snapshot with every record. `findings` are by the name of the member asked.
        Nodes below that `level` are kept out."""
        current = snapshot.map
        self._founders = set() if current else self._founders | snapshot.records.keys()
        start = current.id if current else self._founders
        if start != self._stepped_from:
            # Before the first map, each new node may be followed by others that started with it.
            self._stepped_from, self._step_s = start, now + (ROUND_S if current else CALL_TIMEOUT_S)
            self._seen_s = now
        may_step, self.busy = now >= self._step_s, now < self._step_s
        if current is None:
            volumes = [record.volume for record in snapshot.records.values()]
            if not (may_step and volumes):
                return None
            racks = {name: record.rack for name, record in snapshot.records.items()}
            return publish(snapshot, first_map(volumes, self._rng, racks), "the store is new")
        records = _running(snapshot, findings)
        silent = [member.name for member in current.members if member.name not in records]
        unreached = {n for n in silent if n in findings and not findings[n].rules_out(n)}
        unreached -= snapshot.restarting | names(current.drained)
        if self._long_absent is None or 2 * len(silent) <= len(current.members):
            self._long_absent = current.absent
        is_outnumbered = _is_outnumbered(current, records, unreached, self._long_absent)
        self.out_of_reach = len(unreached) * is_outnumbered
        self._silences.note(silent, now, bool(self.out_of_reach))
        self._silences.note_vouched(snapshot.running)
        overdue = self._silences.overdue(findings, names(current.drained))
        overdue = [n for n in overdue if n not in snapshot.restarting]
        if snapshot.is_large and not (may_step and all(name in findings for name in silent)):
            return None  # each map costs every node and rank, so it waits to hear more
        if (state := (current.id, records, overdue, may_step)) == self._at_rest:
            return None
        new = next_map(current, records, overdue, may_step, self._rng, level)
        if snapshot.is_large:
            self._step_s = now + ROUND_S  # such a map takes long to work out, and the loop waits
            if new and now < self._seen_s + GATHERING_S and _has_only_some_reports(current, new):
                return None
        if new:
            self.busy = True
            return publish(snapshot, new, _events(current, new))
        self._at_rest = state
        return None


def _has_only_some_reports(old: StoreMap, new: StoreMap) -> bool:
    is_shorter = all(holding.version < new.version for holding in new.holdings)
    rest = set(StoreMap.__struct_fields__) - {"id", "holdings"}
    rest_is_same = all(getattr(old, field) == getattr(new, field) for field in rest)
    return is_shorter and rest_is_same and bool(new.holders())


def _is_outnumbered(
    current: StoreMap, records: Records, unreached: Collection[str], long_absent: Collection[Volume]
) -> bool:
    """Nodes that have never been handed a whole range are no part of a store that has split. They
    have come to replace one that has died. But nobody still waits for the `long_absent`."""
    running = {n for n, member in enumerate(current.members) if member.name in records}
    if len(unreached) <= len(running):
        return False
    silent = names((*current.members, *current.absent)) - {*records, *names(long_absent)}
    awaited = {i for each in current.holdings if each.name in silent for i in each.ranges}
    return any(owner in running and i not in awaited for i, owner in enumerate(current.owners))


def _running(snapshot: Snapshot, findings: Mapping[str, Finding]) -> Records:
    taken = {record.volume.address for record in snapshot.records.values()}
    answered = {
        name: record
        for name, (record, _, _) in findings.items()
        if record and record.volume.name == name and record.volume.address not in taken
    }
    return answered | dict(snapshot.records)


def next_map(
    current: StoreMap,
    records: Records,
    overdue: Collection[str],
    may_step: bool,
    rng: Random,
    least_level: int = 0,
) -> StoreMap | None:
    """None if nothing is to be done."""
    draft = Draft(current)
    newcomers = _admit(draft, records, least_level)
    _evict(draft, records, overdue, newcomers)
    for name in records.keys() & draft.members.keys():
        report = records[name].report
        if may_step:  # there is no hurry, and each new map has ranks ask some nodes again
            draft.unlist_holder(name, report.clean_at)
        if report.of == len(current.owners):
            draft.list_holder(name, [i for i in report.strays if 0 <= i < report.of])
    if may_step:
        _step(draft, records, names(current.members))
    return draft.finish(rng)


def _admit(draft: Draft, records: Records, least_level: int) -> dict[str, str]:
    """Returns the names of those that are new to the store, by address."""
    newcomers = {}
    for name, record in records.items():
        earlier = record.formerly or record.volume.address
        if not draft.knows(name) and earlier not in records:
            draft.rename(earlier, name)  # it succeeds a node that was named by that address
        _keep_out(draft, record, least_level)
        if not draft.knows(name):
            newcomers[record.volume.address] = name
        if name in draft.members or name in draft.absent or name not in draft.drained:
            draft.admit(record.volume)
            draft.set_rack(name, record.rack)
    return newcomers


def _keep_out(draft: Draft, record: Record, least_level: int) -> None:
    """As a drained node, since editors of earlier releases would let any other in. A new one at a
    barred address is on the drained node's machine, whose reboot has emptied its directory."""
    volume, name = record.volume, record.volume.name
    if not draft.knows(name) and volume.address in draft.barred:
        draft.drained[name] = volume
    elif record.level < least_level and name not in draft.drained:
        draft.drained[name] = volume
        draft.outdated.add(name)
    elif record.level >= LEVEL and name in draft.outdated:
        del draft.drained[name]


def _evict(
    draft: Draft, records: Records, overdue: Collection[str], newcomers: Mapping[str, str]
) -> None:
    """Ranks know only addresses, so a member that has lost its own to another goes at once."""
    running = [name for name in draft.members if name in records]
    heirs = [name for name in running if name not in draft.drained] or running
    taken = {record.volume.address for record in records.values()}
    evicted = []
    for name, member in list(draft.members.items()):
        if heirs and name not in records and (name in overdue or member.address in taken):
            if successor := newcomers.get(member.address):
                draft.evict(name, [successor])
            else:
                evicted.append(name)
    draft.evict_all(evicted, heirs)
    for name, volume in list(draft.absent.items()):
        if volume.address in taken and not volume.has_directory:
            draft.forget(name)


def _step(draft: Draft, records: Records, known_to_ranks: Collection[str]) -> None:
    """The last member cannot be drained. What a silent or restarting member is to get stays with
    the leaver, since the others would evict for blocks that they have only until it is back."""
    wanted = [name for name in draft.members if name not in draft.drained] or list(draft.members)
    for name in sorted(draft.members.keys() - wanted):
        if not draft.has_blocks(name):
            draft.forget(name)
    ready = [name for name in draft.members if name in records and name in known_to_ranks]
    draft.even_out(wanted, ready)


def _events(old: StoreMap, new: StoreMap) -> str:
    before, after, drained = old.shares(), new.shares(), names(new.drained)
    addresses, were_absent = {m.name: m.address for m in old.members}, names(old.absent)
    events = [f"{v.address} is evicted" for v in new.absent if v.name not in were_absent]
    gone = before.keys() - after.keys() - names(new.absent)
    events += [f"{addresses[name]} has left" for name in sorted(gone & drained)]
    shifts = len(old.owners) == len(new.owners) and not events
    for member in new.members:
        name, address = member.name, member.address
        if name not in before:
            events.append(f"{address} {'is back' if name in were_absent else 'joins'}")
        elif addresses[name] != address:
            events.append(f"{addresses[name]} is now at {address}")
        elif shifts and name in drained and after[name] < before[name]:
            events.append(f"{address} drains")
    more = f" and {len(events) - MAX_NAMED} more" if len(events) > MAX_NAMED else ""
    rest = "shares are evened out" if old.since != new.since else "holders have reported"
    return ", ".join(events[:MAX_NAMED]) + more or rest
