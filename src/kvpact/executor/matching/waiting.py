"""A match that waits for its whole chain to be stored.

It walks the chain as any match does. If a block is missing, it *looks* for that one block now and
then, wherever it may come to lie, and walks again once it is there. Its result is always that of a
walk, so waiting changes only when a match answers. The nodes keep nothing for it, and so a
node that restarts, a map that changes and Valkey all need no rule of their own.

All of an executor's waits share one budget of questions. Many waits therefore make each other
slower, and no other call. journal/waiting.md has the alternatives.
"""

from collections.abc import Callable
from functools import partial
from heapq import heappop, heappush
from itertools import count
from math import inf

from kvpact.executor.matching.placing import MatchResult
from kvpact.executor.matching.walk import Walk
from kvpact.protocol import codes
from kvpact.protocol.messages import HELD, Reach
from kvpact.timing import BRIEF_WAIT_S, SWEEP_S, TICK_S

SHORTEST_GAP_S, LONGEST_GAP_S = 0.002, TICK_S  # between two looks
GAP_SHARE = 0.25  # of the time since the chain last grew
QUESTIONS_PER_S = 4000  # for all waits together: up to a third of a core
QUESTIONS_AT_ONCE = 32

NewWalk = Callable[[Callable[[MatchResult], None]], Walk]


class Waits:
    """Gives the waits their turns. If the budget is short, a wait is put off by a share of the time
    for which its chain has not grown. So chains that never come cost the others little."""

    def __init__(self, now: Callable[[], float]) -> None:
        self.now = now
        self.due_s = inf  # when `work` next has something to do
        # Heaps of turns: until their time has come, and then by how long they may be put off.
        self._resting: list[tuple[float, int, float, Wait]] = []
        self._ready: list[tuple[float, int, float, Wait]] = []
        self._numbers = count()
        self._spent_until_s = -inf  # the questions so far use up the budget until then

    def rest(self, wait: "Wait", turn_s: float, latest_s: float) -> None:
        heappush(self._resting, (turn_s, next(self._numbers), latest_s, wait))
        self._plan()

    def work(self) -> None:
        if (now := self.now()) < self.due_s:
            return
        while self._resting and self._resting[0][0] <= now:
            turn_s, number, latest_s, wait = heappop(self._resting)
            heappush(self._ready, (latest_s, number, turn_s, wait))
        questions = 0
        while self._ready and questions < QUESTIONS_AT_ONCE:
            *_, turn_s, wait = heappop(self._ready)
            questions += wait.take_turn(turn_s)
        self._spent_until_s = now + questions / QUESTIONS_PER_S
        self._plan()

    def _plan(self) -> None:
        next_s = self._resting[0][0] if self._resting else inf
        self.due_s = self._spent_until_s if self._ready else max(next_s, self._spent_until_s)


class Wait:
    """To its operation it is one long `Walk`, with the same methods."""

    def __init__(
        self, waits: Waits, new_walk: NewWalk, until_s: float, done: Callable[[MatchResult], None]
    ) -> None:
        self._waits, self._now = waits, waits.now
        self._new_walk = new_walk
        self._until_s = until_s
        self._done = done
        self._walk: Walk | None = None  # the latest; None once the wait is over
        self._is_walking = False
        self._result: MatchResult | None = None  # of the last walk that ended
        self._walked_s = self._grew_s = self._now()
        self._looks: dict[int, Callable[[Reach | None], None]] = {}  # by place: takes its answer
        self._asked: set[int] = set()  # those places that have yet to answer
        self._turn_s = inf  # of its next turn. Any other was set before the last walk

    def start(self) -> None:
        if self._walk:
            self._walk.abandon()
        self._asked.clear()
        self._is_walking, self._turn_s, self._walked_s = True, inf, self._now()
        self._walk = self._new_walk(self._walked)
        self._walk.start()

    def moved_s(self) -> float:
        if self._walk and self._is_walking:
            return max(self._walked_s, self._walk.moved_s())
        return self._now()

    def tick(self, now: float) -> None:
        if self._result and self._is_walking and now > self._last_walk_by_s:
            self.stop(self._result.plan.miss)
        elif self._walk and self._is_walking:
            self._walk.tick(now)
        elif self._walk and now >= self._until_s:  # the last walk waits for no turn
            self.start()

    def stop(self, code: int) -> None:
        """The caller's deadline ends the wait. Any other code ends only the walk."""
        if code == codes.DEADLINE:
            self._until_s = -inf
        if self._walk and self._is_walking:
            self._walk.stop(code)
        elif self._walk and self._result and code == codes.DEADLINE:
            self._walked(self._result)

    def abandon(self) -> None:
        if self._walk:
            self._walk.abandon()
        self._walk = None

    def take_turn(self, turn_s: float) -> int:
        """Look, or walk again. Returns about how many questions that takes."""
        walk, now = self._walk, self._now()
        if walk is None or turn_s != self._turn_s:
            return 0
        # A look cannot tell that the map has changed, or that an earlier block has gone.
        if now >= min(self._until_s, self._walked_s + SWEEP_S):
            self.start()
            return walk.question_count
        places = sorted(self._looks.keys() - self._asked)
        self._asked.update(places)
        self._rest()
        for place in places:
            walk.look_for_next(place, self._looks[place])
        return len(places)

    @property
    def _last_walk_by_s(self) -> float:
        """A silent node or a late verdict may hold a walk up, but not the end of the wait."""
        return max(self._until_s, self._walked_s) + BRIEF_WAIT_S

    def _looked(self, place: int, reach: Reach | None) -> None:
        if not (reach and reach.pending):  # or else another answer follows
            self._asked.discard(place)
        if reach and reach.held == HELD and not reach.jammed:
            self.start()

    def _walked(self, result: MatchResult) -> None:
        assert self._walk
        last, now = self._result, self._now()
        self._is_walking, self._result = False, result
        if not self._walk.found_all and now < self._until_s:
            if last and result.plan.hits > last.plan.hits:
                self._grew_s = now
            self._looks = {at: partial(self._looked, at) for at in self._walk.next_places()}
            return self._rest()
        was_cut_short = result.plan.miss == codes.DEADLINE or now > self._last_walk_by_s
        if last and was_cut_short and last.plan.hits > result.plan.hits:
            result = last
        if not self._walk.found_all and self._until_s == -inf:
            result.plan.miss = codes.DEADLINE
        self.abandon()
        self._done(result)

    def _rest(self) -> None:
        now = self._now()
        patience_s = GAP_SHARE * (now - self._grew_s)
        gap_s = min(max(patience_s, SHORTEST_GAP_S), LONGEST_GAP_S)
        if gap_s == LONGEST_GAP_S:  # waits that look together share their system calls
            gap_s += SHORTEST_GAP_S - (now + SHORTEST_GAP_S) % LONGEST_GAP_S
        self._turn_s = min(now + gap_s, self._until_s)
        self._waits.rest(self, self._turn_s, now + patience_s)
