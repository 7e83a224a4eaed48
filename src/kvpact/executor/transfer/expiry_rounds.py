"""Takes a call's `expire_s` to every node, since any of them may have a write of its blocks.

A chat may lie at several places, behind a fork point that nobody remembers, or as a second copy
whose owner is empty. So each node looks for the blocks by name. Only a call that can shorten
something makes such a *round*; see `protocol/lives.py`.

A hit stays one only if all nodes confirm: one that is cut off may still serve. Other blocks need
just one node, which enters a debt in the log for those that have not (`protocol/debts.py`). If the
log has no room, only `owed_expiries.py` is left for it: an absent node must not stop the store.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from math import inf

from kvpact.backends.task import EXPIRE, Batch, Task
from kvpact.executor.transfer.nodes import Nodes
from kvpact.protocol import codes
from kvpact.protocol.lives import CENSUS_IS_OVER
from kvpact.protocol.messages import MAX_BATCH_BLOCKS
from kvpact.protocol.terms import NO_TERMS, Terms
from kvpact.timing import OVERDUE_S

# For tenants that only a node which has missed the census may have longer lives of. With more, a
# node that never returns would fill the log.
MOST_DEBTS_IN_CENSUS = 1 << 13
MOST_TRIES = 3  # of one request, if its node cannot tell when the call began


@dataclass(slots=True)
class _Round:
    before: bytes  # the task's codes
    until_s: float  # nodes that have not answered by then count as away
    map_version: int  # under which no block was moving, or -1
    is_final: bool = False  # no block can have slipped between the nodes' answers
    is_owing: bool = False  # only the debt is left
    all_counted: bool = True  # of those that have answered
    heard: dict[str, bool] = field(default_factory=dict)  # with whether each has confirmed all
    unconfirmed: set[int] = field(default_factory=set)  # positions
    refused: set[int] = field(default_factory=set)  # positions for which a log has no room


class ExpiryRounds:
    def __init__(self, nodes: Nodes, now: Callable[[], float]) -> None:
        self._nodes, self._backend, self._log = nodes, nodes.backend, nodes.revocations.log
        self._now = now
        self._rounds: dict[Task, _Round] = {}

    @property
    def idle(self) -> bool:
        return not self._rounds

    def note_offload(self, task: Task) -> None:
        """Before any of it is sent."""
        terms, nodes = task.terms or NO_TERMS, self._nodes
        entries = self._log.lives.entries_for(terms.tenant, terms.expire_s)
        if entries and self._backend.grants_turns and not task.wanted:
            nodes.revocations.learn(entries)
            if not self._backend.maps:  # listed nodes do not tell each other
                nodes.dial_ahead(self._backend.nodes)

    def is_needed(self, terms: Terms) -> bool:
        if terms.expire_s is None or not self._backend.grants_turns:
            return False
        lives = self._log.lives
        return not lives.are_complete or lives.exceed(terms.tenant, terms.expire_s)

    def begin(self, task: Task) -> list[Batch]:
        """Its codes are those that the call has so far."""
        if not self._log.lives.are_kept:
            self.note_offload(task)
        is_patient = (
            self._may_shorten(task) and codes.HIT in task.codes and not task.progress.troubled
        )
        until_s, maps = inf if is_patient else self._soon_s(task), self._backend.maps
        version = maps.version if maps and not maps.is_moving else -1
        self._rounds[task] = _Round(bytes(task.codes), until_s, version)
        return _batches(task, self._backend.nodes, range(task.count))

    def overdue(self) -> list[Batch]:
        now = self._now()
        return [b for task, own in self._rounds.items() if now > own.until_s for b in task.batches]

    def answered(self, batch: Batch, outcome: bytes) -> list[Batch]:
        """Returns what is to be asked again."""
        if codes.STAGED in outcome and batch.hop + 1 < MOST_TRIES and not batch.task.stopped:
            where = batch.node, EXPIRE, batch.positions, batch.hop + 1
            return [Batch(batch.task, *where, is_owed=batch.is_owed)]
        own = self._rounds[batch.task]
        own.heard[batch.node] = {codes.HIT, codes.ABSENT}.issuperset(outcome)
        own.all_counted &= batch.is_counted
        for position, code in zip(batch.positions, outcome, strict=True):
            if code == codes.STORE_FULL:
                needs_all = own.before[position] == codes.HIT and self._may_shorten(batch.task)
                if needs_all or not batch.is_owed:
                    own.refused.add(position)
            elif code not in (codes.HIT, codes.ABSENT):
                own.unconfirmed.add(position)
        return []

    def lost(self, batch: Batch, code: int) -> None:
        """A node of release 0.10 cannot search by name. It obeys the log, as it always has."""
        own = self._rounds[batch.task]
        if code == codes.UNSUPPORTED:
            own.all_counted = False
        else:
            own.unconfirmed.update(batch.positions)

    def go_on(self, task: Task) -> list[Batch]:
        """All its batches have ended. Returns none once its codes are final."""
        own, maps = self._rounds[task], self._backend.maps
        if not (own.is_owing or task.stopped):
            # A block leaves a node only once the next has it, so it cannot slip through twice.
            if maps and maps.version != own.map_version and not own.is_final:
                own.is_final, own.until_s = True, max(own.until_s, self._soon_s(task))
                own.unconfirmed.clear()
                if batches := _batches(task, self._backend.nodes, range(task.count)):
                    return batches
            if batches := self._owe(task, own):
                return batches
        del self._rounds[task]
        task.fail(sorted(own.unconfirmed), task.stopped or codes.NODE_UNHEALTHY)
        task.fail(sorted(own.refused), codes.STORE_FULL)
        return []

    def _may_shorten(self, task: Task) -> bool:
        assert task.terms and task.terms.expire_s is not None
        return self._log.lives.exceed(task.terms.tenant, task.terms.expire_s)

    def _soon_s(self, task: Task) -> float:
        """It leaves time for a debt before the caller's deadline."""
        return self._now() + min(OVERDUE_S, (task.progress.deadline_s - self._now()) / 2)

    def _owe(self, task: Task, own: _Round) -> list[Batch]:
        maps = self._backend.maps
        has_absent = bool(maps and maps.has_absent)  # which merge the log before they serve
        owed = set(range(task.count)) if has_absent else own.unconfirmed
        is_census_long = self._log.debts.count >= MOST_DEBTS_IN_CENSUS
        if own.heard and own.all_counted and (is_census_long or not owed):
            self._nodes.revocations.learn([CENSUS_IS_OVER])
        if self._may_shorten(task):
            own.unconfirmed = {at for at in own.unconfirmed if own.before[at] == codes.HIT}
            if own.unconfirmed:  # a lookup will be repeated, and each try would add its debts
                own.unconfirmed |= {at for at in owed if own.before[at] == codes.ABSENT}
        else:
            own.unconfirmed, owed = set(), set() if is_census_long else owed
        if not (positions := sorted(owed - own.unconfirmed - own.refused)):
            return []
        own.is_owing, own.until_s = True, inf
        usable = filter(self._nodes.is_up, [*task.nodes, *own.heard])
        if not (keeper := max(usable, key=lambda node: own.heard.get(node, False), default="")):
            own.unconfirmed.update(positions)
            return []
        return _batches(task, [keeper], positions, is_owed=True)


def _batches(
    task: Task, nodes: Iterable[str], positions: Sequence[int], is_owed: bool = False
) -> list[Batch]:
    return [
        Batch(task, node, EXPIRE, positions[at : at + MAX_BATCH_BLOCKS], is_owed=is_owed)
        for node in nodes
        for at in range(0, len(positions), MAX_BATCH_BLOCKS)
    ]
