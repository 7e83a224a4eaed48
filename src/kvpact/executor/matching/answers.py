"""A walk's questions, and what their answers add up to."""

import re
from collections.abc import Callable, Sequence
from itertools import pairwise
from operator import attrgetter, itemgetter
from typing import Protocol

from msgspec import Struct

from kvpact.executor.matching.originals import Original
from kvpact.executor.matching.past_homes import PastHomes
from kvpact.executor.matching.prompts import Marked
from kvpact.keys.chains import Groups, Tail, homes
from kvpact.protocol.messages import HELD, PENDING, Reach
from kvpact.protocol.terms import Terms

NOT_HELD = b"\0"

_chain_order = attrgetter("spare", "head")
_head = attrgetter("head")
_held_stretches = re.compile(HELD + b"+").finditer


class PartialReach(Reach):
    """Of a place whose blocks are on several nodes, of which some could not say."""


class Store(Protocol):
    @property
    def owners(self) -> Sequence[str]: ...

    @property
    def groups(self) -> Groups: ...

    @property
    def past_homes(self) -> PastHomes | None:
        """None if no block outlives a change of `owners`."""

    @property
    def node_count(self) -> int: ...

    @property
    def first_entries(self) -> Sequence[int]:
        """One entry of `owners` for each node."""

    @property
    def away(self) -> tuple[int, ...]: ...

    @property
    def stops_at_gaps(self) -> bool:
        """Whether a node tells only of the blocks before the first that it lacks."""

    def usable(self, place: int) -> bool: ...

    def forks_without(self, place: int, names: set[bytes]) -> set[bytes] | None:
        """The place's fork points, if it is known without a question that one would find none of
        these blocks there. Names are as in `Walk.successors`."""

    def walk(
        self,
        place: int,
        ids: bytes,
        successors: bytes,
        answered: Callable[[Reach | None], None],
        terms: Terms | None,
    ) -> None: ...

    def withdraw(self, answered: Callable[[Reach | None], None]) -> None:
        """Forget the question that `walk` was given this callback for."""

    def moved_s(self, answered: Callable[[Reach | None], None]) -> float:
        """When that question last went on from one node to the next, if it is still open."""

    def mark_fork(self, place: int, block: bytes) -> None: ...

    def note_head(self, place: int, heads: list[bytes]) -> bool:
        """As `Forks.heads`. False if the node cannot be told now."""

    def prefetch(self, place: int, ids: bytes) -> None: ...


class Question(Struct, eq=False, gc=False):
    """What one node is asked: the blocks of the chain that one lane of one run may have."""

    head: int
    home: int
    lane: int
    place: int
    spans: list[tuple[int, int]]  # positions in the chain: each a start and a stop
    spare: bool  # it asks for a copy outside the two homes. Other walks draw other copies
    answered: bool = False
    reach: Reach | None = None  # None if the node cannot say
    holdings: bytes = b""  # `Reach.held` by position in the chain; empty if it has nothing
    held_stamps: bytes = b""  # they stay with `holdings`, though a later answer may be None
    marks: tuple[int, ...] = ()  # `Reach.marks`, as the positions that follow them

    @property
    def is_first_lane(self) -> bool:
        return not self.lane and not self.spare

    @property
    def is_unsure(self) -> bool:
        """Whether a block that it does not show may be stored all the same."""
        return self.reach is None or isinstance(self.reach, PartialReach)

    def stamps(self, start: int, stop: int) -> bytes:
        """Of blocks that it holds, by position in the chain."""
        first = self.holdings.count(HELD, 0, start)
        return self.held_stamps[8 * first : 8 * (first + stop - start)]

    def covers(self, position: int) -> bool:
        return any(start <= position < stop for start, stop in self.spans)

    def bears_on(self, position: int) -> bool:
        """Whether its answer may have that block, or lead to a run that has."""
        return self.spans[0][0] <= position

    def says(self, position: int) -> bytes:
        return self.holdings[position : position + 1]

    def end_of(self, number: int) -> int:
        """A node numbers the question's blocks from 1. Returns the position in the chain after that
        block, or 0 for the number 0."""
        for start, stop in self.spans:
            if number <= stop - start:
                return start + number if number else 0
            number -= stop - start
        raise AssertionError("a reach has been checked against its question")


class Answers:
    """The answers of one walk. What they add up to is as of the last `review`."""

    def __init__(self, store: Store, hashes: list[bytes], after: Tail | None) -> None:
        self.store, self.groups, self.hashes, self.after = store, store.groups, hashes, after
        self._past = store.past_homes  # that go with these groups
        self.questions: list[Question] = []
        self.first_boundary = after.overhang if after else 0
        self.start = after.overhang + after.offset if after else 0  # of the match's own blocks
        self.hits = self.start  # the position of the first block that no answer has
        self.unbroken = 0  # the same, counting the earlier match's blocks too
        self.shared = self.viral = 0  # as in `Reach`, but positions in the chain
        self.forks: set[int] = set()  # the positions that follow a fork point
        self.marks: set[int] = set()  # those that follow a mark, on a node or in `Prompts`
        self.holders: list[Question] = []  # whose answers count, and have some block
        self.spare_end = 0  # the length of the prefix that a spare is asked for
        self.spare_of: Sequence[Original] = ()  # that prefix, as an earlier walk saw it
        self.spare_stamps = b""  # of the writes that its spares are to have
        self.arriving: set[bytes] = set()
        self.any_pending = self.any_jammed = False  # in any answer so far
        self.marked: set[Marked] = set()  # the fork points that either home of their run knows
        # Where runs can begin, whether or not there is a fork point.
        self._given_heads = {0, *range(self.first_boundary, len(hashes), self.groups.run_blocks)}
        if after:
            self._given_heads.add(self.start - after.in_run)
        self._guessed_heads: set[int] = set()
        self._not_empty: list[Question] = []
        self.reviewed = True
        self._homes: dict[int, list[tuple[int, ...]]] = {}  # by head
        self._former_homes: dict[int, list[tuple[int, ...]]] = {}

    def homes(self, head: int) -> list[tuple[int, ...]]:
        """Each home of the run, as the places of its lanes."""
        if head not in self._homes:
            past, head_hash = self._past, self.hashes[head]
            now, once = past.homes(head_hash) if past else (homes(head_hash, self.store.owners), [])
            self._homes[head] = list(map(self.groups.lanes, now))
            self._former_homes[head] = list(map(self.groups.lanes, once))
        return self._homes[head]

    def homes_to_ask(self, head: int) -> list[tuple[int, ...]]:
        """Also those that the run may have had under an earlier map. They get no new blocks."""
        return self.homes(head) + self._former_homes[head]

    def deep_homes(self, head: int, lane: int) -> list[tuple[int, ...]]:
        """More of those, which are seldom used. Each has that lane at a place of its own.

        Which homes are deep depends on the map. So it goes by the one that `homes` goes by, and
        adds all that a map has which has come since."""
        deep = self._past.deep_lanes(self.hashes[head]) if self._past else []
        if (latest := self.store.past_homes) and latest is not self._past:
            deep += latest.all_lanes(self.hashes[head])
        if not deep:
            return []
        asked = [home[lane] for home in self.homes_to_ask(head)]
        if latest is not self._past:
            own = [q for q in self.questions if q.head == head and q.lane == lane]
            asked += [q.place for q in own if not q.spare]
        return list({home[lane]: home for home in deep if home[lane] not in asked}.values())

    def is_former(self, question: Question) -> bool:
        present = map(itemgetter(question.lane), self.homes(question.head))
        return not question.spare and question.place not in present

    def heads(self) -> set[int]:
        """Where runs are known to be able to begin."""
        return self._given_heads | self.forks

    def boundary_after(self, position: int) -> int:
        run_blocks = self.groups.run_blocks
        return position + run_blocks - (position - self.first_boundary) % run_blocks

    def add(self, question: Question, reach: Reach | None) -> None:
        if reach and reach.jammed:  # a hit would be shed every time; a miss is stored elsewhere
            self.any_jammed, reach = True, None
        question.answered, question.reach = True, reach
        if reach is None:
            return
        if reach.arriving or reach.pending:
            self.arriving.update(reach.arriving)
            self.any_pending |= bool(reach.pending)
        if reach.marks or reach.forks:
            question.marks = tuple(map(question.end_of, reach.marks))
            self.marks.update(question.marks)
            forks = () if reach.forks == reach.marks else map(question.end_of, reach.forks)
            for position in () if question.spare else filter(None, (*question.marks, *forks)):
                self.marked.add((question.head, question.lane, position))
        if not reach.held.strip(NOT_HELD) and not question.holdings:
            return
        holdings, at = bytearray(len(self.hashes)), 0
        for start, stop in question.spans:
            holdings[start:stop] = reach.held[at : at + stop - start]
            at += stop - start
        if not question.holdings:
            self._not_empty.append(question)
        question.holdings, question.held_stamps = bytes(holdings), reach.stamps
        self.reviewed = False

    def guess_head(self, head: int) -> None:
        """Trust answers about a run that starts here, though no fork point leads to it. That is
        safe because every walk of this chain would make the same guess."""
        if head not in self._guessed_heads:
            self._guessed_heads.add(head)
            self.reviewed &= head in self._given_heads or head not in map(_head, self._not_empty)

    def trust_spare(self) -> None:
        """It has all of the prefix, and stands for the homes, which have called that a fork point.
        If they have forgotten it since, any walk guesses the run that begins there."""
        self.forks.add(self.spare_end)
        self.reviewed = False

    def review(self) -> None:
        """An answer counts only if earlier ones lead to its run. Otherwise a walk that asked ahead
        might put new blocks into a run that other walks cannot find."""
        if self.reviewed:
            return
        self.reviewed, self.holders = True, []
        held = 0  # a byte for each position
        for question in sorted(self._not_empty, key=_chain_order):
            head, reach = question.head, question.reach
            if not (head in self._given_heads or head in self.forks or head in self._guessed_heads):
                continue
            if question.spare and self.spare_end not in self.forks:
                continue
            self.holders.append(question)
            held |= int.from_bytes(question.holdings.replace(PENDING, NOT_HELD), "little")
            if reach and reach.forks and not question.spare:
                self.forks.update(map(question.end_of, reach.forks))
                if reach.shared:
                    self.shared = max(self.shared, question.end_of(reach.shared))
                    self.viral = max(self.viral, question.end_of(reach.viral))
        flags = held.to_bytes(len(self.hashes) + 1, "little")
        self.hits, self.unbroken = flags.index(0, self.start), flags.index(0)

    def unmarked(self, marked: set[Marked]) -> list[tuple[int, int]]:
        """The place and position of each of these, wherever a home has no mark. The one that holds
        the block needs one too, since it may evict that."""
        return [
            (q.place, position - 1)
            for head, lane, position in sorted(marked)
            for q in self.questions
            if q.head == head and q.lane == lane and q.reach and not q.spare
            if position not in q.marks and q.covers(position - 1) and not self.is_former(q)
        ]

    def originals(self) -> list[Original]:
        """All that the homes hold. One that has not said is taken to hold what it did before."""
        found = []
        for q in self.holders:
            retained_to = q.end_of(q.reach.retained) if q.reach else 0
            paired_to = q.end_of(q.reach.paired) if q.reach else 0
            for held in () if q.spare else _held_stretches(q.holdings):
                first, last = held.span()
                cuts = [at for at in (retained_to, paired_to) if first < at < last]
                for start, stop in pairwise(sorted({first, *cuts, last})):
                    keeping = stop <= retained_to, stop <= paired_to
                    found.append(Original(q.place, start, stop, q.stamps(start, stop), *keeping))
        told = {q.place for q in self.questions if not q.is_unsure} if self.spare_of else ()
        return found + [
            each for each in self.spare_of if each.place not in told and each not in found
        ]

    def twins(self, filling: set[int]) -> list[list[Question]]:
        """Of each lane that has blocks at several homes, or will once those places are filled."""
        by_lane: dict[tuple[int, int], dict[int, Question]] = {}
        for q in [*self.holders, *[q for q in self.questions if q.place in filling]]:
            if not q.spare:
                by_lane.setdefault((q.head, q.lane), {})[q.place] = q
        return [list(own.values()) for own in by_lane.values() if len(own) > 1]

    def holders_of(self, position: int) -> list[Question]:
        return [q for q in self.holders if q.holdings[position] == HELD[0]]
