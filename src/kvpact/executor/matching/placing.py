"""From a walk's answers to a plan: where each block is read or stored, and what is copied."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import inf
from typing import Protocol

from msgspec import Struct, msgpack

from kvpact import codes
from kvpact.chains import LANE_BLOCKS, Groups, Piece, Plan, Tail, candidates, deal, homes
from kvpact.timing import LINK_QUEUE_S, SHORT_WAIT_S
from kvpact.wire.store_messages import HELD, PENDING, Reach

MAX_COPIES = 1024  # that one match asks for
SECOND_HOME_HANDICAP = 1.5  # times its wait

_NOT_HELD = b"\0"


class Copy(Struct, array_like=True, gc=False):
    """The block at `position` in a match's chain is to be stored at another place too."""

    position: int
    source: int
    target: int


class MatchResult(Struct, array_like=True, gc=False):
    """What the walker tells all ranks, through the log."""

    plan: Plan
    copies: list[Copy]


decode_match_result = msgpack.Decoder(MatchResult).decode


class Store(Protocol):
    @property
    def owners(self) -> Sequence[str]: ...

    @property
    def groups(self) -> Groups: ...

    @property
    def node_count(self) -> int: ...

    @property
    def away(self) -> tuple[int, ...]: ...

    @property
    def stops_at_gaps(self) -> bool:
        """Whether a node tells only of the blocks before the first that it lacks."""

    def usable(self, place: int) -> bool: ...

    def walk(
        self, place: int, ids: bytes, successors: bytes, answered: Callable[[Reach | None], None]
    ) -> None: ...


@dataclass(slots=True, eq=False)
class Question:
    """What one node is asked: the blocks of the chain that one lane of one run may have."""

    head: int
    home: int
    lane: int
    place: int
    spans: list[tuple[int, int]]  # positions in the chain: each a start and a stop
    spare: bool  # it is about a copy beyond the two homes, which only this walk may look for
    answered: bool = False
    reach: Reach | None = None  # None if the node cannot say
    holdings: bytes = b""  # `Reach.held` by position in the chain; empty if it has nothing

    @property
    def is_first_lane(self) -> bool:
        return not self.lane and not self.spare

    def covers(self, position: int) -> bool:
        return any(start <= position < stop for start, stop in self.spans)

    def says(self, position: int) -> bytes:
        return self.holdings[position : position + 1]

    def end_of(self, number: int) -> int:
        """The position after the block that the node calls by this number, or 0 for none."""
        for start, stop in self.spans:
            if number <= stop - start:
                return start + number if number else 0
            number -= stop - start
        raise AssertionError("a reach has been checked against its question")


class Answers:
    """The answers of one walk."""

    def __init__(self, store: Store, hashes: list[bytes], after: Tail | None) -> None:
        self.questions: list[Question] = []
        self._store = store
        self._hashes = hashes
        self._after = after
        self._first_boundary = after.overhang if after else 0
        self._start = after.overhang + after.offset if after else 0  # of the match's own blocks
        self.hits = self._start  # the position of the first block that no answer has
        self.unbroken = 0  # the same, counting the earlier match's blocks too
        self.viral = 0  # as in `Reach`, but a position in the chain
        self.arriving: set[bytes] = set()
        self._shared = 0
        self._forks: set[int] = set()  # the positions that follow a fork point
        self._holders: list[Question] = []

    def add(self, question: Question, reach: Reach | None) -> None:
        question.answered, question.reach = True, reach
        if reach is None:
            return
        self.arriving.update(reach.arriving)
        if not reach.held.strip(_NOT_HELD) and not question.holdings:
            return
        holdings, at = bytearray(len(self._hashes)), 0
        for start, stop in question.spans:
            holdings[start:stop] = reach.held[at : at + stop - start]
            at += stop - start
        if not question.holdings:
            self._holders.append(question)
        question.holdings = bytes(holdings)
        self._count_hits()
        if not question.spare:
            self._forks.update(map(question.end_of, reach.forks))
            self._shared = max(self._shared, question.end_of(reach.shared))
            self.viral = max(self.viral, question.end_of(reach.viral))

    def _count_hits(self) -> None:
        held = 0  # a byte for each position
        for question in self._holders:
            held |= int.from_bytes(question.holdings.replace(PENDING, _NOT_HELD), "little")
        flags = held.to_bytes(len(self._hashes) + 1, "little")
        self.hits, self.unbroken = flags.index(0, self._start), flags.index(0)

    def heads(self) -> list[int]:
        """Where runs are known to be able to begin."""
        boundaries = range(self._first_boundary, len(self._hashes), self._store.groups.run_blocks)
        earlier = [self._start - self._after.in_run] if self._after else []
        return sorted({0, *boundaries, *earlier, *self._forks})

    def holds_any(self, head: int) -> bool:
        return any(question.head == head for question in self._holders)

    def boundary_after(self, position: int) -> int:
        run_blocks = self._store.groups.run_blocks
        return position + run_blocks - (position - self._first_boundary) % run_blocks

    def conclude(self, cut_short: int) -> MatchResult:
        """`cut_short` is 0, or the code that says why an answer that matters was not waited for."""
        hits, sources = self.hits, self._sources()
        pieces = [(question.place, stop - start) for question, start, stop in sources]
        new_pieces, tail = self._place_rest()
        silent = any(q.covers(hits) and not (q.reach or q.spare) for q in self.questions)
        miss = cut_short or (codes.NODE_UNHEALTHY if silent else codes.ABSENT)
        plan = Plan(hits - self._start, pieces + new_pieces, tail, miss)
        may_copy = any(q.reach and q.reach.copy and not q.spare for q in self._holders)
        return MatchResult(plan, self._copies(sources) if may_copy else [])

    # Where the hits are read.

    def _sources(self) -> list[tuple[Question, int, int]]:
        """Where several nodes hold a block, the one with the shortest wait is read. Without a wait,
        it is the spare copy, or else a home that differs from chain to chain."""
        salt = next(candidates(self._hashes[-1]))

        def preference(question: Question) -> tuple[float, bool, int]:
            wait_s = question.reach.reload_wait_s if question.reach else inf
            return wait_s // SHORT_WAIT_S, not question.spare, question.home * salt % 65521

        holders, sources, at = sorted(self._holders, key=preference), [], self._start
        while at < self.hits:
            question = next(q for q in holders if q.holdings[at] == HELD[0])
            rest = question.holdings[at : self.hits]
            stop = at + len(rest) - len(rest.lstrip(HELD))
            sources.append((question, at, stop))
            at = stop
        return sources

    def _copies(self, sources: list[tuple[Question, int, int]]) -> list[Copy]:
        """A prefix that many chains share is kept at both homes of each of its runs."""
        asked = {(q.head, q.home, q.lane): q for q in self.questions if q.reach}
        width, copies = self._store.groups.width, list[Copy]()
        for source, start, stop in sources:
            head, stop = source.head, min(stop, self._shared, self.boundary_after(source.head))
            for home in dict.fromkeys(q.home for q in self.questions if q.head == head):
                for lane, first, last in deal(start - head, stop - head, width):
                    if (target := asked.get((head, home, lane))) and self._store.usable(
                        target.place
                    ):
                        copies += [
                            Copy(position, source.place, target.place)
                            for position in range(head + first, head + last)
                            if target.says(position) in (b"", _NOT_HELD) and target.covers(position)
                        ]
        return sorted(copies, key=lambda copy: copy.position)[:MAX_COPIES]

    # Where the other blocks go.

    def _place_rest(self) -> tuple[list[Piece], Tail]:
        groups, length = self._store.groups, len(self._hashes)
        pieces: list[Piece] = []
        head, at, lanes = self._head_to_join(), self.hits, tuple[int, ...]()
        while head < length:
            end = min(self.boundary_after(head), length)
            lanes = self._choose_lanes(head)
            dealt = deal(at - head, end - head, groups.width)
            pieces += [(lanes[lane], stop - start) for lane, start, stop in dealt]
            if self.boundary_after(head) > length:
                break
            head = at = end
        offset = (length - self._first_boundary) % groups.run_blocks
        tail = Tail(groups, lanes if head < length else (), length - head, offset)
        tail.overhang, tail.away = self._overhang(length - offset), self._store.away
        return pieces, tail

    def _head_to_join(self) -> int:
        """The head of the run that the first missing block goes into. Every later walk that gets
        this far asks about that head, however little this one has seen."""
        hits = self.hits
        boundary = self.boundary_after(hits) - self._store.groups.run_blocks
        if hits == boundary or hits in self._forks:
            return hits
        heads = [q.head for q in self._holders if q.says(hits - 1) == HELD]
        if not heads:  # the earlier match's blocks have yet to be stored
            assert self._after
            return hits - self._after.in_run
        return max(*heads, boundary)

    def _overhang(self, boundary: int) -> int:
        """A narrow run has no head at a boundary that it crosses, so a walk that goes on from this
        one must begin before that."""
        if boundary == self._first_boundary:
            return boundary
        crossing = [
            q.head for q in self._holders if q.is_first_lane and q.says(boundary - 1) == HELD
        ]
        return max(
            [boundary - head for head in crossing if boundary - head < LANE_BLOCKS], default=0
        )

    def _choose_lanes(self, head: int) -> tuple[int, ...]:
        """A place for each lane of the run: at its better home, unless the lane's node is out of
        use there, or the lane has already had to go to the other."""
        groups = self._store.groups
        asked = {(q.home, q.lane): q for q in self.questions if q.head == head and not q.spare}
        choices = [
            [
                self._rate(asked.get((home, lane)), place)
                for lane, place in enumerate(groups.lanes(home))
            ]
            for home in homes(self._hashes[head], self._store.owners)
        ]
        best, other = choices[0], choices[-1]
        if _standing(other, second=True) < _standing(best, second=False):
            best, other = other, best
        return tuple(
            (spare if _is_better(spare, own) else own).place
            for own, spare in zip(best, other, strict=True)
        )

    def _rate(self, question: Question | None, place: int) -> "_Lane":
        reach = question.reach if question else None
        usable = self._store.usable(place) and (question is None or reach is not None)
        if reach is None:
            return _Lane(place, usable)
        blocks = len(reach.held) - reach.held.count(0) + bool(reach.arriving)
        return _Lane(place, usable, blocks, reach.remembered, reach.offload_wait_s)


@dataclass(slots=True)
class _Lane:
    """One lane of one home, as a place for new blocks."""

    place: int
    usable: bool
    blocks: int = 0  # of this chain, that it holds or is being sent
    remembered: bool = False
    wait_s: float = 0.0


def _standing(lanes: list[_Lane], second: bool) -> tuple[int, int, bool, float]:
    """Of a home; lower is better. A run stays where it is. A chain that comes back to the nodes
    that evicted it teaches them what is worth keeping. Otherwise the shorter wait decides.

    The second home must be clearly quicker. Under overload a conversation's ticket comes from its
    home, and one that drew anew at each turn would often be let in with nothing to reload."""
    wait_s = max(lane.wait_s for lane in lanes)
    return (
        -sum(lane.blocks for lane in lanes),
        sum(not lane.usable for lane in lanes),
        not lanes[0].remembered,
        wait_s * SECOND_HOME_HANDICAP + LINK_QUEUE_S if second else wait_s,
    )


def _is_better(other: _Lane, own: _Lane) -> bool:
    far_quicker = other.wait_s + SHORT_WAIT_S < own.wait_s and not own.blocks
    return other.usable and (not own.usable or other.blocks > own.blocks or far_quicker)
