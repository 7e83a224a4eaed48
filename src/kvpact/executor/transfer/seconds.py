"""An executor's part in blocks with two copies. `keys/seconds.py` says where the other one lies.

An offload writes each block once, as usual. The executor that hears that the write is complete, or
that the block is there already, has that node copy it to the second, and votes yes only once the
second has it. So both have one write, with one stamp. Both are given the verdict. If that node has
handed the block over meanwhile, the next one on its route makes the copy.

A read goes on to the seconds if the owner is away, sends a damaged slice, is refilling,
or has evicted the block. It does so only in a store whose log says that it has such blocks, and
after an eviction only for a tenant that has, so no other pays.

Both take a few *rounds*, which begin when a task has nothing else left to wait for.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain, islice
from typing import TypeVar

from kvpact.backends.positions import pick
from kvpact.backends.task import COPY, GET, LOOKUP, WALK, Batch, Task
from kvpact.executor.transfer.nodes import Nodes
from kvpact.executor.transfer.routes import place_at, route
from kvpact.keys.chains import owner
from kvpact.keys.seconds import listed, one_a_rack, rack_of
from kvpact.protocol import codes, details
from kvpact.protocol.keeping import RETAINED_HIT, with_lead
from kvpact.protocol.messages import MAX_BATCH_BLOCKS
from kvpact.protocol.revocations import HAS_PAIRS, has_pairs
from kvpact.protocol.terms import NO_TERMS, Terms
from kvpact.timing import HEARTBEAT_S, NODE_SILENCE_S

# A second that has just fallen silent costs most of the time that an operation may take after a
# fault. So one more is tried, and that in yet another rack if there is one.
MOST_FAILED_SECONDS = 2

MOST_NEWCOMERS = 3  # that a reader expects ahead of the second, in one succession

_ONCE_HELD = frozenset({details.EVICTED, details.LOST})
_FOUND = codes.HIT, RETAINED_HIT, codes.OUTLASTS
_FAULTS = codes.NODE_UNHEALTHY, codes.CHECKSUM

T = TypeVar("T")


@dataclass(slots=True)
class _Rounds:
    """Of one task. All is by position."""

    places: Sequence[int]
    nodes: dict[int, str] = field(default_factory=dict)  # that have the write, or are refilling
    left: dict[int, int] | None = None  # that need a second, with the codes that they had
    asked: dict[int, tuple[str, ...]] = field(default_factory=dict)
    givers: dict[int, tuple[str, ...]] = field(default_factory=dict)  # have handed the write over
    # Of a read, by place and map. Were the next node added for each that fails, it might never end.
    seconds: dict[tuple[int, int], list[str]] = field(default_factory=dict)
    has_met_an_heir: bool = False  # an owner that has yet to be given its blocks
    began_s: float = 0.0  # the latest round of an offload
    spare_s: float = 0.0  # what was left then of `Progress.spare_s`

    @property
    def silence_s(self) -> float:
        """That the latest round bears from a second."""
        return min(max(self.spare_s, HEARTBEAT_S), NODE_SILENCE_S)


class Seconds:
    def __init__(self, nodes: Nodes, now: Callable[[], float] = float) -> None:
        """`now` is the loop's time, which only tasks need."""
        self._now, self._map = now, (0, 0.0)  # the latest version, and when a round first saw it
        self._nodes, self._backend, self._log = nodes, nodes.backend, nodes.revocations.log
        self._rounds: dict[Task, _Rounds] = {}

    @property
    def are_in_use(self) -> bool:
        return self._log.has_pairs

    def may_outlast_owner(self, terms: Terms | None, causes: Iterable[int]) -> bool:
        """Whether a second may have a block that its owner lacks for one of these causes."""
        has_gone = self.are_in_use and not _ONCE_HELD.isdisjoint(causes)
        return has_gone and has_pairs((terms or NO_TERMS).tenant) in self._log

    def to_read(self, place: int, has_owner_answered: bool, is_heir: bool = False) -> list[str]:
        """Every node but the owner at which a pair may lie, the likeliest first.

        The owner may have inherited the place, and share a rack with its second. One that is away
        may have taken its rack with it, or a rack mate may stand in for it. And then the copy is
        the last, so it must be found before it has moved to nodes that have just joined.
        That goes too for an owner that answers, but `is_heir` and has yet to be refilled."""
        if not (owners := self._backend.owners):
            return []
        first, racks, seconds = owner(owners, place), self._backend.racks, list[str]()

        def others(with_draining: bool) -> Iterator[str]:
            return (node for node in self._living(place, with_draining) if node != first)

        def first_outside(rack: object) -> list[str]:
            apart = (node for node in others(True) if rack_of(node, racks) != rack)
            return list(islice(apart, 1 + MOST_NEWCOMERS))

        for apart_from in [()] if has_owner_answered else [(first,), ()]:
            for with_draining in (True, False):  # the order in which a copy is at them
                seconds += islice(one_a_rack(others(with_draining), racks, apart_from), 2)
        if (maps := self._backend.maps) and not has_owner_answered:
            seconds += first_outside(rack_of(first, racks))
        if maps and is_heir and (maps.has_absent or maps.is_moving):
            nearest = first_outside(None)  # any of which may share a rack with the former owner
            seconds += chain(nearest, *[first_outside(rack_of(node, racks)) for node in nearest])
        return list(dict.fromkeys(seconds))

    def after(self, batch: Batch) -> Iterator[str]:
        """The nodes to which a read may go on, if this one fails."""
        task = batch.task
        if self.are_in_use and batch.step in (GET, LOOKUP, WALK):
            is_walk, places = batch.step is WALK, {place_at(task, 0)}
            for place in places if is_walk else set(pick(self._places(task), batch.positions)):
                yield from self.to_read(place, False)

    def begin_offload(self, task: Task) -> None:
        """Every executor owes the verdict to the likely seconds, since the one that has the copy
        made may die with the owner's rack."""
        self._nodes.revocations.learn([HAS_PAIRS, has_pairs((task.terms or NO_TERMS).tenant)])
        places = self._places(task)
        if task.step:
            self._rounds[task] = _Rounds(places)
        for place in dict.fromkeys(places) if self._backend.owners else ():
            if second := self._to_write(place, owner(self._backend.owners, place), ()):
                task.nodes.setdefault(second, ())

    def note(self, batch: Batch, positions: Sequence[int], is_heir: bool) -> None:
        """A node has answered for these. It may lack what a second has, or is to make a pair."""
        if batch.task.offload is None and batch.task not in self._rounds and self.are_in_use:
            self._rounds[batch.task] = _Rounds(self._places(batch.task))
        if (rounds := self._rounds.get(batch.task)) and rounds.left is None:
            rounds.nodes.update(dict.fromkeys(positions, batch.node))
            rounds.has_met_an_heir |= is_heir

    def seeks_only_misses(self, task: Task) -> bool:
        """Whether it waits only for seconds, about blocks that their owners have said they lack."""
        left = rounds.left if (rounds := self._rounds.get(task)) else None
        return bool(left and all(code == codes.ABSENT for code in left.values()))

    def next_round(self, task: Task) -> list[Batch]:
        """None once the task's codes are final."""
        if (rounds := self._rounds.get(task)) is None:
            if task.offload or not (self.are_in_use and any(map(task.codes.count, _FAULTS))):
                return []
            rounds = self._rounds[task] = _Rounds(self._places(task))
        if not (batches := (self._copy if task.offload else self._read)(task, rounds)):
            del self._rounds[task]
        return batches

    def _read(self, task: Task, rounds: _Rounds) -> list[Batch]:
        if rounds.left is None:
            rounds.left = {
                at: code
                for at, code in enumerate(task.codes)
                if code in _FAULTS or (code == codes.ABSENT and at in rounds.nodes)
            }
        # A second cannot promise for an owner that lacks the block. A full one may never take it,
        # and once that has stopped refilling, readers ask no further.
        for at, code in rounds.left.items():
            if code == codes.ABSENT and task.codes[at] == RETAINED_HIT:
                task.codes[at] = codes.HIT
        rounds.left = {at: code for at, code in rounds.left.items() if task.codes[at] not in _FOUND}
        groups, known = defaultdict[str, list[int]](list), dict[int, list[str]]()
        for at, code in rounds.left.items():
            task.codes[at], asked, place = code, rounds.asked.get(at, ()), rounds.places[at]
            if place not in known:  # a later map may have given it an owner in the second's rack
                key = place, maps.version if (maps := self._backend.maps) else 0
                seconds = self.to_read(place, False, rounds.has_met_an_heir)
                seconds = rounds.seconds.setdefault(key, seconds)
                known[place] = [] if task.stopped else seconds + self._new_route(task, place)
            if node := next((node for node in known[place] if node not in asked), None):
                rounds.asked[at] = *asked, node
                groups[node].append(at)
        assert task.step
        return [Batch(task, node, task.step, positions) for node, positions in _cut(groups)]

    def _new_route(self, task: Task, place: int) -> list[str]:
        """If the map may have changed since the task began, the second may be the owner by now."""
        if not (maps := self._backend.maps):
            return []
        if self._map[0] != maps.version:
            self._map = maps.version, self._now()
        return list(route(self._backend, place)) if task.progress.taken_s <= self._map[1] else []

    def _copy(self, task: Task, rounds: _Rounds) -> list[Batch]:
        if rounds.left is None:
            yes = codes.STORED, codes.HIT
            rounds.left = {at: code for at, code in enumerate(task.codes) if code in yes}
            rounds.spare_s = task.progress.spare_s(self._now())
        else:
            rounds.spare_s -= min(self._now() - rounds.began_s, rounds.silence_s)
        rounds.began_s, is_late = self._now(), rounds.spare_s < HEARTBEAT_S
        groups, racks = defaultdict[tuple[str, str], list[int]](list), self._backend.racks
        known: dict[tuple[int, str, tuple[str, ...]], str] = {}
        expire_s, age_s = (task.terms or NO_TERMS).expire_s, self._now() - task.progress.taken_s
        has_expired = expire_s is not None and age_s >= with_lead(expire_s)  # so it needs no copy
        for at, code in list(rounds.left.items()):
            node, asked, answer = rounds.nodes[at], rounds.asked.get(at, ()), task.codes[at]
            if has_expired or (asked and answer == codes.HIT):
                task.codes[at] = code
                del rounds.left[at]
                continue
            if asked and (answer == codes.ABSENT or node not in self._nodes.members):
                rounds.givers[at] = givers = *rounds.givers.get(at, ()), node
                later = [n for n in route(self._backend, rounds.places[at]) if n not in givers]
                if later:  # which is no failure of the second
                    node, asked = later[0], ()
                    rounds.nodes[at] = node
            if (key := (rounds.places[at], node, asked)) not in known:
                failed = [each for each in asked if rack_of(each, racks) != rack_of(node, racks)]
                is_over = task.stopped or is_late or len(failed) >= MOST_FAILED_SECONDS
                known[key] = "" if is_over else self._to_write(*key)
            task.codes[at] = task.stopped or codes.NO_SECOND_COPY
            if second := known[key]:
                rounds.asked[at] = *asked, second
                task.nodes.setdefault(second, ())
                groups[node, second].append(at)
            else:
                del rounds.left[at]
        return [
            Batch(task, node, COPY, at, second=second, silence_s=rounds.silence_s)
            for (node, second), at in _cut(groups)
        ]

    def _to_write(self, place: int, node: str, failed: tuple[str, ...]) -> str:
        """Where that node is to copy a block to, if anywhere."""
        for apart_from in dict.fromkeys([(node, *failed), (node,)]):
            others = (each for each in self._living(place) if each not in failed)
            for second in one_a_rack(others, self._backend.racks, apart_from):
                return second
        return ""

    def _living(self, place: int, with_draining: bool = False) -> Iterable[str]:
        backend, maps = self._backend, self._backend.maps
        nodes = maps.succession(place, with_draining) if maps else listed(backend.nodes, place)
        return filter(self._nodes.is_up, nodes)

    def _places(self, task: Task) -> Sequence[int]:
        if not task.stretches:
            return self._backend.places(task)
        return [place for place, start, stop in task.stretches for _ in range(start, stop)]


def _cut(groups: dict[T, list[int]]) -> Iterator[tuple[T, list[int]]]:
    for key, positions in groups.items():
        for start in range(0, len(positions), MAX_BATCH_BLOCKS):
            yield key, positions[start : start + MAX_BATCH_BLOCKS]
