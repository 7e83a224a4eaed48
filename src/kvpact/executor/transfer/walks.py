"""The store as a walk sees it. Each question goes along its place's route, by the rules for a read
in `detours.py`."""

from collections.abc import Callable, Iterable, Sequence
from math import inf

from msgspec import Struct, field

from kvpact.backends.task import WALK, Batch, Task
from kvpact.executor.matching.past_homes import FixedHomes, HomesInRacks, ListedHomes, PastHomes
from kvpact.executor.matching.spares import first_entries
from kvpact.executor.transfer.listed_racks import ListedRacks
from kvpact.executor.transfer.nodes import Nodes
from kvpact.executor.transfer.routes import is_admitted, is_outdated, merge, route
from kvpact.executor.transfer.seconds import Seconds
from kvpact.keys.chains import Groups, owner
from kvpact.protocol.messages import HELD, Identify, Reach
from kvpact.protocol.terms import Terms

MAX_AWAY = 128  # nodes that a match names to its scheduler: a few racks

Answered = Callable[[Reach | None], None]


class _Question(Struct, eq=False, gc=False):
    place: int
    task: Task
    answered: Answered
    route: Sequence[str] = ()
    map_version: int = 0  # that the route comes from
    reaches: list[Reach | None] = field(default_factory=list)  # the latest of each node so far
    batches: list[Batch] = field(default_factory=list)
    moved_s: float = -inf  # when a node last answered, and another was still to be asked
    repeated: bool = False  # though its route had not changed
    seconds: int = 0  # that have been asked, and have yet to answer
    found: Reach | None = None  # so far, once it has gone on to those


class Walks:
    """What the nodes are asked for all of a rank's walks."""

    def __init__(self, nodes: Nodes) -> None:
        self.identity: Identify | None = None
        self._nodes, self._backend = nodes, nodes.backend
        self._seconds = Seconds(nodes)
        self._questions: dict[Answered, _Question] = {}
        self._by_batch: dict[Batch, _Question] = {}
        self._awaiting_map: dict[_Question, int] = {}  # with the version
        self._past_homes: PastHomes | None = None
        self._first_entries: tuple[object, Sequence[int]] = None, ()  # with their table
        self._listed: ListedRacks | None = None
        backend, exchange = nodes.backend, nodes.revocations
        if backend.grants_turns and not backend.maps:
            means = exchange.log, exchange.learn, nodes.greet
            self._listed = ListedRacks(backend.nodes, backend.groups, backend.racks, *means)
            nodes.on_link = self._listed.linked

    @property
    def idle(self) -> bool:
        return not self._awaiting_map

    @property
    def batches(self) -> Iterable[Batch]:
        return self._by_batch

    @property
    def owners(self) -> Sequence[str]:
        return self._backend.owners

    @property
    def groups(self) -> Groups:
        return self._listed.history[-1] if self._listed else self._backend.groups

    @property
    def past_homes(self) -> PastHomes | None:
        maps, known = self._backend.maps, self._past_homes
        if self._listed and len(history := self._listed.history) > 1:
            if not (isinstance(known, ListedHomes) and known.history is history):
                self._past_homes = ListedHomes(self.owners, history)
            return self._past_homes
        if known and known.owners is self.owners:
            return known
        if maps and maps.racks_since:
            racks = self._backend.racks, maps.racks_since
            self._past_homes = HomesInRacks(self.owners, maps.since, self.groups, *racks)
        elif maps:
            self._past_homes = PastHomes(self.owners, maps.since, self.groups)
        elif self._backend.can_reshard:
            self._past_homes = FixedHomes(self.owners)
        return self._past_homes

    @property
    def node_count(self) -> int:
        return len(self._nodes.members)

    @property
    def first_entries(self) -> Sequence[int]:
        if self._first_entries[0] is not self.owners:
            self._first_entries = self.owners, first_entries(self.owners)
        return self._first_entries[1]

    @property
    def away(self) -> tuple[int, ...]:
        """The value of `Tail.away`.

        A scheduler can work out a run's second home only if it knows which entries of the table
        belong to one node. So this is empty unless each node has a single entry, as in a fixed
        list.
        """
        owners, troubled = self.owners, self._nodes.shares
        if not troubled or not len(owners) == self.node_count == self.groups.entries:
            return ()
        away = [entry for entry, node in enumerate(owners) if node in troubled]
        return tuple(away) if len(away) <= MAX_AWAY else ()

    @property
    def stops_at_gaps(self) -> bool:
        return not self._backend.grants_turns

    def usable(self, place: int) -> bool:
        """Whether an offload to the place would be sent now."""
        owners, shares = self._backend.owners, self._nodes.shares
        if not (owners and shares):
            return bool(owners)
        return is_admitted([owner(owners, place)], place, True, shares)

    def forks_without(self, place: int, names: set[bytes]) -> set[bytes] | None:
        asked, forks = list(route(self._backend, place)), set[bytes]()
        if self._seconds.are_in_use and not self._nodes.is_up(asked[-1]):
            asked += self._seconds.to_read(place, False)
        for address in filter(self._nodes.is_up, asked):
            node = self._nodes.in_use.get(address)
            own = node.client.forks_without(place, names) if node and node.linked else None
            if own is None:
                self._nodes.greet([address])
                return None
            forks |= own
            self._nodes.keep_link(address)
        return forks

    def walk(
        self,
        place: int,
        ids: bytes,
        successors: bytes,
        answered: Answered,
        terms: Terms | None = None,
    ) -> None:
        """Ask which of the blocks are stored at the place. None means that nobody can say."""
        task = Task(0, WALK, ids, (), (), successors, self.identity, terms=terms)
        question = self._questions[answered] = _Question(place, task, answered)
        backend, maps = self._backend, self._backend.maps
        if self._nodes.shares or not (owners := backend.owners) or (maps and maps.is_moving):
            return self._begin(question)
        # The usual case, at less cost.
        question.route, question.map_version = (owner(owners, place),), maps.version if maps else 0
        self._ask_next(question)

    def withdraw(self, answered: Answered) -> None:
        """A question that has been sent goes on counting towards its node's limit."""
        if question := self._questions.pop(answered, None):
            self._awaiting_map.pop(question, None)
            self._drop_batches(question)

    def moved_s(self, answered: Answered) -> float:
        if (question := self._questions.get(answered)) is None:
            return -inf
        return max([question.moved_s, *map(self._nodes.moved_s, question.batches)])

    def mark_fork(self, place: int, block: bytes) -> None:
        if owners := self.owners:
            self._nodes.mark_fork(owner(owners, place), block)

    def note_head(self, place: int, heads: list[bytes]) -> bool:
        return bool(self.owners) and self._nodes.note_head(owner(self.owners, place), heads)

    def prefetch(self, place: int, ids: bytes) -> None:
        for node in route(self._backend, place) if self.owners else ():
            self._nodes.prefetch(node, ids)

    def tick(self) -> None:
        maps = self._backend.maps
        for question, version in list(self._awaiting_map.items()):
            if maps and question in self._awaiting_map and not maps.awaits(version):
                del self._awaiting_map[question]
                self._go_on(question)

    def reached(self, batch: Batch, reach: Reach | None) -> None:
        if (question := self._by_batch.get(batch)) is None:
            return
        if question.seconds:
            return self._second_reached(question, batch, reach)
        if not (reach and reach.pending):  # or else more follows
            del self._by_batch[batch]
            maps = self._backend.maps
            same_maps = not maps or (reach and reach.map_version == question.map_version)
            is_usual = same_maps and reach and self._is_sure(question, reach)
            if is_usual and len(question.route) == 1:  # at less cost
                return self._questions.pop(question.answered).answered(reach)
        if reach is None and batch.node not in self._nodes.members:  # it has left the store
            self._awaiting_map.pop(question, None)
            return self._begin(question)
        reaches, hop = question.reaches, batch.hop
        is_due = hop == len(reaches) or len(reaches) == len(question.route)
        if reach and hop == len(reaches) < len(question.route) - 1:
            question.moved_s = batch.moved_s
        reaches[hop : hop + 1] = [reach]
        if len(question.route) > 1 and reach and reach.held.count(HELD) == len(reach.held):
            self._answer(question, reach)
        elif is_due and question not in self._awaiting_map:
            self._go_on(question)

    def _is_sure(self, question: _Question, owners: Reach) -> bool:
        """Whether no second can have what the owner lacks."""
        causes, terms = owners.causes, question.task.terms
        return not (
            owners.is_refilling or (causes and self._seconds.may_outlast_owner(terms, causes))
        )

    def _begin(self, question: _Question) -> None:
        backend, place = self._backend, question.place
        if question.reaches:
            self._drop_batches(question)
            question.reaches.clear()
        nodes = route(backend, place) if backend.owners else ()
        admitted = nodes and is_admitted(nodes, place, False, self._nodes.shares)
        question.route = nodes if admitted else ()
        question.map_version = backend.maps.version if backend.maps else 0
        self._go_on(question)

    def _go_on(self, question: _Question) -> None:
        """Ask the route's next node. After the last, give the answer."""
        maps, reaches, task = self._backend.maps, question.reaches, question.task
        if maps and is_outdated(
            self._backend, question.place, question.route, question.map_version
        ):
            question.repeated = False
            return self._begin(question)
        while (hop := len(reaches)) < len(question.route):
            if self._nodes.is_up(node := question.route[hop]):
                return self._ask_next(question)
            # A holder that has left the store had nothing left.
            none = Reach(0, bytes(task.count), map_version=question.map_version)
            reaches.append(None if node in self._nodes.members else none)
        reach = reaches[0] if len(reaches) == 1 else merge(reaches)
        if maps and reach and reach.held.count(HELD) < len(reach.held):
            versions = [each.map_version for each in reaches if each]
            if maps.awaits(latest := max(versions), question.route[-1]):
                self._awaiting_map[question] = latest
                return
            lags = len(reaches) > 1 and min(versions) < owner(maps.since, question.place)
            if lags and not question.repeated:
                question.repeated = True
                return self._begin(question)
        owners = reaches[-1] if reaches else None
        is_whole = reach and (reach.pending or reach.held.count(HELD) == len(reach.held))
        is_sure = (
            owners
            and owners.map_version >= question.map_version
            and self._is_sure(question, owners)
        )
        if is_whole or is_sure or not self._seconds.are_in_use:
            return self._answer(question, reach)
        self._drop_batches(question)
        is_heir = owners and (owners.is_refilling or owners.map_version < question.map_version)
        seconds = self._seconds.to_read(question.place, owners is not None, bool(is_heir))
        question.seconds, question.found = len(seconds), reach
        if not seconds:
            self._answer(question, reach)
        for second in seconds:  # at once, since usually neither has the block
            self._ask_next(question, second)

    def _second_reached(self, question: _Question, batch: Batch, reach: Reach | None) -> None:
        if reach and reach.pending:  # more follows
            return
        del self._by_batch[batch]
        if reach:
            question.moved_s = batch.moved_s
            if HELD in reach.held:
                question.found = merge([reach, question.found])
        found, question.seconds = question.found, question.seconds - 1
        if not question.seconds or (found and found.held.count(HELD) == len(found.held)):
            self._answer(question, found)

    def _ask_next(self, question: _Question, second: str = "") -> None:
        task, hop = question.task, len(question.reaches)
        batch = Batch(task, second or question.route[hop], WALK, range(task.count), hop)
        self._by_batch[batch] = question
        question.batches.append(batch)
        self._nodes.submit(batch)

    def _answer(self, question: _Question, reach: Reach | None) -> None:
        if not (reach and reach.pending):
            self.withdraw(question.answered)
        question.answered(reach)

    def _drop_batches(self, question: _Question) -> None:
        while question.batches:
            if self._by_batch.pop(batch := question.batches.pop(), None):
                self._nodes.unqueue(batch)
