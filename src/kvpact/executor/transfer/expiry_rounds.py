"""Takes a call's `expire_s` to every node, since any of them may have a write of its blocks.

A chat may lie at several places, behind a fork point that nobody remembers, or as a second copy
whose owner is empty. So each node looks for the blocks by name. Only a call that can shorten
something makes such a *round*; see `protocol/lives.py`.

A hit stays one only if all nodes confirm: one that is cut off may still serve. Other blocks need
one *keeper*, which enters a debt in the log for those that have not (`protocol/debts.py`).
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from math import inf

from kvpact.backends.task import EXPIRE, Batch, Task
from kvpact.executor.transfer.bills import Bill, Bills
from kvpact.executor.transfer.detours import NO_NODE
from kvpact.executor.transfer.nodes import Nodes
from kvpact.keys.identity import split_ids
from kvpact.protocol import codes
from kvpact.protocol.debts import name_of_node, names_of
from kvpact.protocol.lives import CENSUS_IS_OVER
from kvpact.protocol.messages import MAX_BATCH_BLOCKS
from kvpact.protocol.rounds import Item
from kvpact.protocol.terms import NO_TERMS, Terms
from kvpact.timing import OVERDUE_S

MOST_KEEPERS = 2  # that are asked in turn. More would hold up the verdict
MOST_TRIES = 3  # of one request, if its node cannot tell when the call began


@dataclass(slots=True)
class _Round:
    before: bytes  # the task's codes
    until_s: float  # nodes that have not answered by then count as away
    map_version: int  # under which no block was moving, or -1
    owners: Sequence[str]  # when it began
    is_final: bool = False  # no block can have slipped between the nodes' answers
    all_counted: bool = True  # of those that have answered
    heard: dict[str, bool] = field(default_factory=dict)  # with whether each has confirmed all
    away: set[str] = field(default_factory=set)  # nodes that have left some unconfirmed
    keepers: list[str] = field(default_factory=list)  # that have been asked for a debt
    owed_to: tuple[bytes, ...] = ()  # as in `Expire`
    bills: list[Bill] = field(default_factory=list)  # for those nodes
    unconfirmed: set[int] = field(default_factory=set)  # positions
    unkept: set[int] = field(default_factory=set)  # positions that need a debt, and have none
    refused: set[int] = field(default_factory=set)  # positions for which a log has no room

    def miss(self, node: str, positions: Iterable[int]) -> None:
        if self.keepers:
            self.unkept.update(positions)
        else:
            self.unconfirmed.update(positions)
            self.away.add(node)


class ExpiryRounds:
    def __init__(self, nodes: Nodes, now: Callable[[], float], seed: bytes) -> None:
        self.bills = Bills(nodes, now, seed)
        self._nodes, self._backend, self._log = nodes, nodes.backend, nodes.revocations.log
        self._now = now
        self._rounds: dict[Task, _Round] = {}
        self._only_absent_uncounted = False  # by the census, as of the last round
        self._absent: tuple[bytes, ...] = ()  # likewise

    @property
    def idle(self) -> bool:
        return not self._rounds and self.bills.idle

    def note_offload(self, task: Task) -> None:
        """Before any of it is sent."""
        terms, nodes = task.terms or NO_TERMS, self._nodes
        entries = self._log.lives.entries_for(terms.tenant, terms.expire_s)
        if entries and not task.wanted:
            nodes.revocations.learn(entries)
            if not self._backend.maps:  # listed nodes do not tell each other
                nodes.dial_ahead(self._backend.nodes)

    def is_needed(self, terms: Terms) -> bool:
        if terms.expire_s is None:
            return False
        lives, life_s = self._log.lives, terms.expire_s
        if (may_shorten := lives.exceed(terms.tenant, life_s)) or lives.are_complete:
            return may_shorten
        # A node that never returns must not cost every call a round.
        blankets = self._log.debts.open_blankets(terms.tenant).values()
        covered = {blanket.node for blanket in blankets if blanket.life_s <= life_s}
        is_covered = self._absent and covered.issuperset(self._absent)
        return not (is_covered and self._only_absent_uncounted)

    def begin(self, task: Task) -> list[Batch]:
        """Its codes are those that the call has so far."""
        if not self._log.lives.are_kept:
            self.note_offload(task)
        is_patient = (
            self._may_shorten(task) and codes.HIT in task.codes and not task.progress.troubled
        )
        until_s, maps = inf if is_patient else self._soon_s(task), self._backend.maps
        version = maps.version if maps and not maps.is_moving else -1
        self._rounds[task] = _Round(bytes(task.codes), until_s, version, self._backend.owners)
        return _batches(task, self._backend.nodes, range(task.count))

    def overdue(self) -> list[Batch]:
        now = self._now()
        return [b for task, own in self._rounds.items() if now > own.until_s for b in task.batches]

    def answered(self, batch: Batch, outcome: bytes) -> list[Batch]:
        """Returns what is to be asked again."""
        if codes.STAGED in outcome and batch.hop + 1 < MOST_TRIES and not batch.task.stopped:
            again = _batches(
                batch.task, [batch.node], batch.positions, batch.owed_to, batch.leads_s
            )
            again[0].hop, again[0].aliases = batch.hop + 1, batch.aliases
            return again
        own = self._rounds[batch.task]
        own.heard[batch.node] = {codes.HIT, codes.ABSENT}.issuperset(outcome)
        own.all_counted &= batch.is_counted
        for bill in [each for each in own.bills if each.alias in batch.billed]:
            names = b"".join(names_of(split_ids(batch.task.ids_at(batch.positions))))
            for times_s in batch.times_s:
                self.bills.add(bill, Item(*times_s, names))
        for position, code in zip(batch.positions, outcome, strict=True):
            if code == codes.STORE_FULL:
                needs_all = own.before[position] == codes.HIT and self._may_shorten(batch.task)
                if needs_all or not batch.is_owed:
                    own.refused.add(position)
            elif code not in (codes.HIT, codes.ABSENT):
                own.miss(batch.node, [position])
        return []

    def lost(self, batch: Batch, code: int) -> None:
        """A node of release 0.10 cannot search by name. It obeys the log, as it always has."""
        own = self._rounds[batch.task]
        if code == codes.UNSUPPORTED:
            own.all_counted = False
        else:
            own.miss(batch.node, batch.positions)

    def go_on(self, task: Task) -> list[Batch]:
        """All its batches have ended. Returns none once its codes are final."""
        own, maps = self._rounds[task], self._backend.maps
        if not (own.keepers or task.stopped):
            # A block leaves a node only once the next has it, so it cannot slip through twice.
            has_changed = maps.version != own.map_version if maps else self._has_resharded(own)
            if has_changed and not own.is_final:
                own.is_final, own.until_s = True, max(own.until_s, self._soon_s(task))
                own.unconfirmed, own.away = set(), set()
                if batches := _batches(task, self._backend.nodes, range(task.count)):
                    return batches
            self._find_owed(task, own)
        if own.unkept and not task.stopped and (batches := self._ask_keeper(task, own)):
            return batches
        self.bills.release(self._rounds.pop(task).bills)
        task.fail(sorted(own.unconfirmed | own.unkept), task.stopped or codes.NODE_UNHEALTHY)
        task.fail(sorted(own.refused), codes.STORE_FULL)
        return []

    def _has_resharded(self, own: _Round) -> bool:
        return self._backend.settles_by_id and self._backend.owners is not own.owners

    def _may_shorten(self, task: Task) -> bool:
        assert task.terms and task.terms.expire_s is not None
        return self._log.lives.exceed(task.terms.tenant, task.terms.expire_s)

    def _soon_s(self, task: Task) -> float:
        """It leaves time for a debt before the caller's deadline."""
        return self._now() + min(OVERDUE_S, (task.progress.deadline_s - self._now()) / 2)

    def _find_owed(self, task: Task, own: _Round) -> None:
        maps = self._backend.maps
        has_absent = bool(maps and maps.has_absent)  # which merge the log before they serve
        owed = set(range(task.count)) if has_absent else own.unconfirmed
        self._only_absent_uncounted = bool(own.heard) and own.all_counted
        if self._only_absent_uncounted and not owed:
            self._nodes.revocations.learn([CENSUS_IS_OVER])
        if self._may_shorten(task):
            own.unconfirmed = {at for at in own.unconfirmed if own.before[at] == codes.HIT}
            if own.unconfirmed:  # a lookup will be repeated, and each try would add its debts
                own.unconfirmed |= {at for at in owed if own.before[at] == codes.ABSENT}
        else:
            own.unconfirmed = set()
        own.unkept = owed - own.unconfirmed - own.refused
        if own.unkept:
            names = (maps and maps.names_of_absent(own.away)) or sorted(own.away)
            own.owed_to, own.bills = tuple(map(name_of_node, names)), self.bills.take(names)
            self._absent = own.owed_to
            own.away.update([NO_NODE] * has_absent)  # whose clocks are unknown

    def _ask_keeper(self, task: Task, own: _Round) -> list[Batch]:
        known = [*task.nodes, *own.heard]
        usable = [node for node in known if self._nodes.is_up(node) and node not in own.keepers]
        if not usable or len(own.keepers) == MOST_KEEPERS:
            return []
        own.keepers.append(keeper := max(usable, key=lambda node: own.heard.get(node, False)))
        positions, own.unkept, own.until_s = sorted(own.unkept), set(), inf
        leads_s = self._nodes.dates.leads_over(keeper, own.away)
        for batch in (batches := _batches(task, [keeper], positions, own.owed_to, leads_s)):
            batch.aliases = tuple(bill.alias for bill in own.bills)
        return batches


def _batches(
    task: Task,
    nodes: Iterable[str],
    positions: Sequence[int],
    owed_to: tuple[bytes, ...] = (),
    leads_s: tuple[float, ...] = (0.0,),
) -> list[Batch]:
    return [
        Batch(task, node, EXPIRE, some, is_owed=bool(owed_to), owed_to=owed_to, leads_s=leads_s)
        for node in nodes
        for at in range(0, len(positions), MAX_BATCH_BLOCKS)
        for some in [positions[at : at + MAX_BATCH_BLOCKS]]
    ]
