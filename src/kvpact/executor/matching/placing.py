"""From a walk's answers to a plan: where each block is read or stored, and what is copied."""

from collections import Counter
from collections.abc import Sequence
from functools import partial
from math import inf
from typing import Annotated

from msgspec import Meta, Struct, msgpack

from kvpact.executor.matching.answers import NOT_HELD, Answers, Question
from kvpact.executor.matching.causes import cause_of_miss
from kvpact.executor.matching.originals import ByPosition, Original, name
from kvpact.keys.chains import (
    LANE_BLOCKS,
    PLACES,
    Piece,
    Plan,
    Tail,
    candidates,
    deal,
    lay_out,
    owner,
)
from kvpact.protocol import codes
from kvpact.protocol.messages import HELD
from kvpact.timing import ALIKE_WAITS_S, LINK_QUEUE_S, SHORT_WAIT_S

MAX_COPIES = 1024  # that one match asks for
SECOND_HOME_HANDICAP = 1.5  # the second home's wait counts this many times; see `_home_cost`
SMALL_NODE_LANES = 16  # a node that has room for fewer whole lanes is small
SPREAD_ROUNDS = 3  # a spread run's places repeat after this many pieces for each lane

_Source = tuple[Question, int, int]
"""A node that is read, with the start and the stop of the blocks that it gives."""


class Copy(Struct, array_like=True, gc=False):
    """The block at `position` in a match's chain is to be stored at another place too."""

    position: int
    source: int
    target: int
    stamp: int


Shortcut = tuple[Annotated[int, Meta(ge=0, lt=PLACES)], int, int]
"""Where some hits are best read, if their keys name another place; and their start and stop."""


class MatchResult(Struct, array_like=True, gc=False):
    """What the walker tells all ranks, through the log."""

    plan: Plan
    copies: list[Copy]
    shortcuts: list[Shortcut] = []
    # The walker keeps the rest to itself.
    originals: list[Original] = []  # of the hits, if they are to be retained
    sent_batches: int = 0  # before this walk began

    def drop_hits(self, cause: int) -> None:
        plan = self.plan
        plan.hits, plan.stamps, plan.miss, plan.cause = 0, b"", codes.ABSENT, cause
        self.copies, self.shortcuts, self.originals = [], [], []


decode_match_result = msgpack.Decoder(MatchResult).decode


def conclude(answers: Answers, cut_short: int) -> MatchResult:
    """`cut_short` is 0, or the code that says why an answer that matters was not waited for."""
    hits, sources = answers.hits, _sources(answers)
    pieces, shortcuts = _name_hits(answers, sources)
    new_pieces, tail = _place_rest(answers)
    silent = any(q.is_unsure and not q.spare and q.bears_on(hits) for q in answers.questions)
    unreached = codes.OVERLOADED if answers.any_jammed else codes.NODE_UNHEALTHY
    miss = cut_short or (unreached if silent else codes.ABSENT)
    stamps = b"".join([question.stamps(start, stop) for question, start, stop in sources])
    plan = Plan(hits - answers.start, pieces + new_pieces, tail, miss, stamps)
    if hits < len(answers.hashes):
        plan.cause = cause_of_miss(answers)
    if plan.pieces:
        tail.last_place = plan.pieces[-1][0]
    copies = [*_copies(answers, sources), *_copies_to_spare(answers, sources)] if sources else []
    copies.sort(key=lambda copy: copy.position)
    return MatchResult(plan, copies[:MAX_COPIES], shortcuts)


def originals_of_hits(answers: Answers) -> list[Original]:
    """With positions among the match's own blocks."""
    first, found = answers.start, []
    for each in answers.originals():
        if (start := max(each.start, first)) < (stop := min(each.stop, answers.hits)):
            stamps = each.stamps_of(start, stop)
            found.append(each._replace(start=start - first, stop=stop - first, stamps=stamps))
    return [each for each in found if answers.store.usable(each.place)]


# Where the hits are read.


def _sources(answers: Answers) -> list[_Source]:
    """Where several nodes hold a block, the one with the shortest wait is read. Without a wait, it
    is the spare that this chain drew, or else a home that differs from chain to chain."""
    at, hits, sources = answers.start, answers.hits, list[_Source]()
    if at == hits:
        return sources
    if len(holders := answers.holders) > 1:
        holders = sorted(holders, key=partial(_preference, next(candidates(answers.hashes[-1]))))
    kept = ByPosition(ranked := _kept(answers) if len(holders) > 1 else [])
    while at < hits:
        some = [question for question in holders if question.holdings[at] == HELD[0]]
        # Of two writes of a block, only the one that is kept best will do.
        if best := next(iter(ranked and kept.within(at, at + 1)), None):
            some = [q for q in some if q.stamps(at, at + 1) == best.stamps_of(at, at + 1)] or some
        rest = (question := some[0]).holdings[at:hits]
        stop = at + len(rest) - len(rest.lstrip(HELD))
        near = ranked and kept.within(at, stop)
        stop = min([stop, *[edge for each in near for edge in each[1:3] if edge > at]])
        if best and question.stamps(at, stop) != best.stamps_of(at, stop):
            stop = at + 1
        if sources and sources[-1][0] is question:
            at = sources.pop()[1]
        sources.append((question, at, stop))
        at = stop
    return sources


def _keeping_homes(answers: Answers) -> set[int]:
    return {q.home for q in answers.holders if q.reach and (q.reach.retained or q.reach.paired)}


def _kept(answers: Answers) -> list[Original]:
    """Those that are retained or have two copies, the best first."""
    originals = answers.originals() if _keeping_homes(answers) else ()
    kept = [each for each in originals if each.is_paired or each.is_retained]
    return sorted(kept, key=lambda each: each.risk)


def _preference(salt: int, question: Question) -> tuple[float, bool, int]:
    return _wait_s(question) // ALIKE_WAITS_S, not question.spare, question.home * salt % 65521


def _name_hits(answers: Answers, sources: list[_Source]) -> tuple[list[Piece], list[Shortcut]]:
    """See `originals.py`."""
    keeping = _keeping_homes(answers)
    if not any(q.spare or keeping - {q.home} for q, _, _ in sources):  # as for most matches
        return [(question.place, stop - start) for question, start, stop in sources], []
    salt, usable = next(candidates(answers.hashes[-1])), answers.store.usable
    held, pieces, shortcuts = answers.originals(), list[Piece](), list[Shortcut]()
    present, known = set(held), ByPosition([*held, *answers.spare_of])

    def cost(source: int, each: Original) -> tuple[int, ...]:
        is_away, is_gone = not usable(each.place), each not in present
        return (
            is_away,
            is_gone,
            *each.risk,
            each.place != source,
            each.place * salt % 65521,
        )

    for question, first, last in sources:
        originals = sorted(known.within(first, last), key=partial(cost, question.place))
        for place, start, stop in name(originals, first, question.stamps(first, last)):
            pieces.append((place, stop - start))
            if place != question.place:
                start, stop = start - answers.start, stop - answers.start
                if shortcuts and shortcuts[-1][::2] == (question.place, start):
                    start = shortcuts.pop()[1]
                shortcuts.append((question.place, start, stop))
    return pieces, shortcuts


def _wait_s(question: Question) -> float:
    return question.reach.reload_wait_s if question.reach else inf


def _copies(answers: Answers, sources: list[_Source]) -> list[Copy]:
    """The copies to homes that this match asks for. There are two kinds:

    - A prefix that many chains share goes to both homes of each of its runs.
    - A lane that is read often goes to its other home, if the wait there is far shorter.
    """
    reaches = [q.reach for q in answers.holders if q.reach and not q.spare]
    shared = answers.shared if any(reach.copy for reach in reaches) else 0
    hot = {q for q, _, _ in sources if q.reach and q.reach.hot and _wait_s(q) > SHORT_WAIT_S}
    if not shared and not hot:
        return []
    source_at = {at: question for question, start, stop in sources for at in range(start, stop)}
    copies = list[Copy]()
    for target in answers.questions:
        is_home = not (target.spare or answers.is_former(target))
        if is_home and target.reach and answers.store.usable(target.place):
            relieved = {q for q in hot if _wait_s(q) > _wait_s(target) + SHORT_WAIT_S}
            for at in _lacking(answers, target, answers.hits if relieved else shared):
                source = source_at.get(at)
                if source and source.head == target.head and (at < shared or source in relieved):
                    copies.append(_copy(at, source, target))
    return copies


def _copies_to_spare(answers: Answers, sources: list[_Source]) -> list[Copy]:
    """Whoever finds a spare incomplete fills it, since chains that draw it must ask the homes until
    then. But while links are full, only the few walkers do that the homes pick."""
    if not answers.spare_end or answers.spare_end not in answers.forks:
        return []
    is_picked = any(q.reach and q.reach.copy and not q.spare for q in answers.holders)
    return [
        _copy(at, source, target)
        for target in answers.questions
        if target.spare and target.reach and NOT_HELD in target.reach.held
        for source, start, stop in sources
        if is_picked or max(_wait_s(source), target.reach.offload_wait_s) <= SHORT_WAIT_S
        for at in range(max(start, target.spans[0][0]), min(stop, target.spans[0][1]))
        if target.says(at) in (b"", NOT_HELD)
        if source.stamps(at, at + 1) == answers.spare_stamps[8 * at : 8 * at + 8]
    ]


def _copy(position: int, source: Question, target: Question) -> Copy:
    stamp = int.from_bytes(source.stamps(position, position + 1), "little")
    return Copy(position, source.place, target.place, stamp)


def _lacking(answers: Answers, target: Question, end: int) -> list[int]:
    """The positions before `end` that belong in the target's lane, and that its node lacks."""
    head, holdings = target.head, target.holdings
    start, stop = target.spans[0][0], min(end, target.spans[-1][1], answers.boundary_after(head))
    return [
        position
        for lane, first, last in deal(start - head, stop - head, answers.groups.width)
        if lane == target.lane
        for position in range(head + first, head + last)
        if not holdings or holdings[position] == NOT_HELD[0]
    ]


# Where the other blocks go.


def _place_rest(answers: Answers) -> tuple[list[Piece], Tail]:
    groups, length = answers.groups, len(answers.hashes)
    pieces: list[Piece] = []
    head, at = _head_to_join(answers), answers.hits
    lanes = later = tuple[int, ...]()
    small = _is_small(answers)
    while head < length:
        boundary, homes = answers.boundary_after(head), _rate_homes(answers, head, small)
        lanes = _choose_lanes(homes)
        later = _spread(answers.store.owners, homes, lanes) if small else ()
        pieces += lay_out(lanes, later, at - head, min(boundary, length) - head)
        if boundary > length:
            break
        head = at = boundary
    offset = (length - answers.first_boundary) % groups.run_blocks
    if head >= length:
        lanes = later = ()
    tail = Tail(groups, lanes, length - head, offset, later=later)
    tail.overhang, tail.away = _overhang(answers, length - offset), answers.store.away
    return pieces, tail


def _head_to_join(answers: Answers) -> int:
    """The head of the run that the first missing block goes into. Every later walk that gets this
    far asks about that head, however little this one has seen."""
    hits = answers.hits
    boundary = answers.boundary_after(hits) - answers.groups.run_blocks
    if hits == boundary or hits in answers.forks:
        return hits
    heads = [question.head for question in answers.holders_of(hits - 1)]
    if not heads:  # the earlier match's blocks have yet to be stored
        assert answers.after
        return hits - answers.after.in_run
    return max(*heads, boundary)


def _overhang(answers: Answers, boundary: int) -> int:
    """A narrow run has no head at a boundary that it crosses, so a walk that goes on from this one
    must begin before that."""
    if boundary == answers.first_boundary:
        return boundary
    crossing = [q.head for q in answers.holders_of(boundary - 1) if q.is_first_lane]
    return max([boundary - head for head in crossing if boundary - head < LANE_BLOCKS], default=0)


def _rate_homes(answers: Answers, head: int, small: bool) -> "list[list[_Lane]]":
    asked = {q.place: q for q in answers.questions if q.head == head and not q.spare}
    usable = answers.store.usable
    # Where later pieces lie at both homes, they do not show which one the run has chosen.
    end = head + LANE_BLOCKS if small else len(answers.hashes)
    return [
        [_rate(asked.get(place), place, usable(place), end) for place in places]
        for places in answers.homes(head)
    ]


def _rate(question: Question | None, place: int, usable: bool, end: int) -> "_Lane":
    if question is None or (reach := question.reach) is None:
        return _Lane(place, usable and question is None, is_sick=not usable)
    held = question.holdings[:end]
    blocks = len(held) - held.count(0) + bool(reach.arriving)
    return _Lane(place, usable, blocks, reach.remembered, reach.offload_wait_s, not usable)


def _choose_lanes(homes: "list[list[_Lane]]") -> tuple[int, ...]:
    """A place for each lane of the run: at its better home, unless the lane's node is out of use
    there, or the lane has already had to go to the other."""
    best, other = homes[0], homes[-1]
    if _home_cost(other, second=True) < _home_cost(best, second=False):
        best, other = other, best
    return tuple(map(_better_place, best, other))


def _is_small(answers: Answers) -> bool:
    """Whether one long run would be too much for a group. In a store with too few nodes for two
    groups, a few such runs overload the nodes that their groups share. And on a small node, one
    pushes out much that was worth keeping. But homes in two racks would double its risk."""
    if (past := answers.store.past_homes) and past.has_racks:
        return False
    width, nodes = answers.groups.width, answers.store.node_count
    if nodes < 2 * width:
        return width < nodes
    capacities = [q.reach.capacity_blocks for q in answers.questions if q.reach]
    return 0 < max(capacities, default=0) < SMALL_NODE_LANES * LANE_BLOCKS


def _spread(
    owners: Sequence[str], homes: "list[list[_Lane]]", lanes: tuple[int, ...]
) -> tuple[int, ...]:
    """The value of `Tail.later`: each piece goes to whichever of its lane's two nodes has less of
    the run.

    A run is not spread while offloads queue on all its nodes. Nodes shed by a priority that comes
    from the home, so a run on two homes could be shed on one and sent on the other. Under overload
    that wastes a tenth of the links.
    """
    if min(lane.wait_s for home in homes for lane in home) > ALIKE_WAITS_S:
        return ()
    node_at = {lane.place: owner(owners, lane.place) for home in homes for lane in home}
    choices = []
    for pair in zip(homes[0], homes[-1], strict=True):
        longest_s = min(pair[0].wait_s, pair[1].wait_s) + SHORT_WAIT_S
        choices.append([lane.place for lane in pair if lane.usable and lane.wait_s <= longest_s])
    later = list(lanes * SPREAD_ROUNDS)
    # The run's first LANE_BLOCKS blocks lie at `lanes`, and count as one more round.
    piece_counts = Counter(map(node_at.__getitem__, [*lanes, *later]))
    for piece in list(range(len(later))) * 2:  # a move can make room for one that was passed over
        for place in choices[piece % len(lanes)]:
            if piece_counts[node_at[place]] + 1 < piece_counts[node_at[later[piece]]]:
                piece_counts[node_at[later[piece]]] -= 1
                piece_counts[node_at[place]] += 1
                later[piece] = place
    return tuple(later)


class _Lane(Struct, gc=False):
    """One lane of one home, as a place for new blocks."""

    place: int
    usable: bool
    blocks: int = 0  # of this chain, that it holds or is being sent
    remembered: bool = False
    wait_s: float = 0.0
    is_sick: bool = False  # and not only late with its answer


def _home_cost(lanes: list[_Lane], second: bool) -> tuple[int, bool, float]:
    """How bad a home is for new blocks. The terms are compared in this order:

    1. The more of the run it has, the better, so a run stays where it is.
    2. One that remembers evicting the chain wins, since its nodes learn from such returns.
    3. The shorter wait wins, but the second home's must be clearly shorter.

    The last rule is for overload, when a conversation's priority comes from its home. If it changed
    homes from request to request, it would often be let in with nothing to reload.

    A node that is out of use does not count against its home, or the rest of its group would idle.
    Only its own lane goes to the other home, which is another node from run to run.
    """
    blocks, wait_s = 0, 0.0
    for lane in lanes:
        blocks += lane.blocks
        if lane.wait_s > wait_s:
            wait_s = lane.wait_s
    if second:
        wait_s = wait_s * SECOND_HOME_HANDICAP + LINK_QUEUE_S
    return -blocks, not lanes[0].remembered, wait_s


def _better_place(own: _Lane, other: _Lane) -> int:
    far_quicker = other.wait_s + SHORT_WAIT_S < own.wait_s and not own.blocks
    is_better = other.usable and (not own.usable or other.blocks > own.blocks or far_quicker)
    return other.place if is_better or own.is_sick > other.is_sick else own.place
