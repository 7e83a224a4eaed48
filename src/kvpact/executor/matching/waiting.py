"""A match that waits for its whole chain to be stored.

It walks the chain as any match does. If a block is missing, it *looks* for that one block now and
then, wherever it may come to lie, and less often at its hits. It walks again once a look shows a
change. Its result is always that of a walk, so waiting changes only when a match answers. The nodes
keep nothing for it, and so a node that restarts, a map that changes and Valkey all need no rule of
their own.

If the last walk is cut short, the one before it counts, but only until a hit of that expires.

All of an executor's waits share one budget of questions. Many waits therefore make each other
slower, and no other call. journal/waiting.md has the alternatives.
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from heapq import heappop, heappush
from itertools import count
from math import inf

from kvpact.executor.matching.answers import Question
from kvpact.executor.matching.placing import MatchResult
from kvpact.executor.matching.walk import Walk
from kvpact.protocol import codes, details
from kvpact.protocol.messages import Reach
from kvpact.timing import BRIEF_WAIT_S, SWEEP_S, TICK_S

SHORTEST_GAP_S, LONGEST_GAP_S = 0.002, TICK_S  # between two looks
GAP_SHARE = 0.25  # of the time since the chain last grew
QUESTIONS_PER_S = 4000  # for all waits together: up to a third of a core
QUESTIONS_AT_ONCE = 32
HITS_SHARE = 0.25  # of that budget, for the looks at hits
BLOCKS_A_QUESTION = 128  # in such a look, so many cost as much as one more
DEADLINE_LEAD_S = 3 * TICK_S  # a deadline leaves no time for a walk, so one begins this much before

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
        self._ending = deque[Wait]()  # whose last walks are due. They need no budget
        self._numbers = count()
        self._spent_until_s = -inf  # the questions so far use up the budget until then

    def rest(self, wait: "Wait", turn_s: float, latest_s: float) -> None:
        heappush(self._resting, (turn_s, next(self._numbers), latest_s, wait))
        self._plan()

    @property
    def count(self) -> int:
        return len(self._resting) + len(self._ready)

    def hurry(self, wait: "Wait") -> None:
        self._ending.append(wait)
        self._plan()

    def work(self) -> None:
        if (now := self.now()) < self.due_s:
            return
        while self._resting and self._resting[0][0] <= now:
            turn_s, number, latest_s, wait = heappop(self._resting)
            heappush(self._ready, (latest_s, number, turn_s, wait))
        questions = 0
        while self._ending and questions < QUESTIONS_AT_ONCE:
            questions += self._ending.popleft().walk_if_due()
        while self._ready and questions < QUESTIONS_AT_ONCE:
            *_, turn_s, wait = heappop(self._ready)
            questions += wait.take_turn(turn_s)
        self._spent_until_s = now + questions / QUESTIONS_PER_S
        self._plan()

    def _plan(self) -> None:
        next_s = self._resting[0][0] if self._resting else inf
        self.due_s = self._spent_until_s if self._ready else max(next_s, self._spent_until_s)
        if self._ending:
            self.due_s = 0.0


class Wait:
    """To its operation it is one long `Walk`, with the same methods."""

    def __init__(
        self,
        waits: Waits,
        new_walk: NewWalk,
        until_s: float,
        deadline_s: float,
        done: Callable[[MatchResult], None],
    ) -> None:
        self._waits, self._now = waits, waits.now
        self._new_walk = new_walk
        self._until_s = until_s
        self._ahead_s = deadline_s - DEADLINE_LEAD_S
        self._is_hurried = False
        self._done = done
        self._walk: Walk | None = None  # the latest; None once the wait is over
        self._is_walking = False
        self._result: MatchResult | None = None  # of the last walk that ended
        self._expires_s = inf  # when the first hit of that may
        self._walked_s = self._checked_s = self._grew_s = self._now()
        self._looks: dict[Question, Callable[[Reach | None], None]] = {}  # takes its answer
        self._for_next, self._at_hits = list[Question](), list[Question]()  # the two sorts of them
        self._asked: set[Question] = set()  # those that have yet to be answered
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
        elif self._walk and self._is_due and not self._is_hurried:
            self._is_hurried = True
            self._waits.hurry(self)

    def stop(self, code: int) -> None:
        """The caller's deadline ends the wait. Any other code ends only the walk."""
        if code == codes.DEADLINE:
            self._until_s = -inf
        if self._walk and self._is_walking:
            self._walk.stop(code)
        elif self._walk and self._result and code == codes.DEADLINE:
            if self._now() >= self._expires_s:
                self._result.drop_hits(details.EXPIRED)
            self._end(self._result)

    def abandon(self) -> None:
        if self._walk:
            self._walk.abandon()
        self._walk = None

    def take_turn(self, turn_s: float) -> int:
        """Look, or walk again. Returns about how many questions that takes, like the next."""
        walk, result, now = self._walk, self._result, self._now()
        if walk is None or result is None or turn_s != self._turn_s:
            return 0
        # A look cannot tell that the map has changed.
        if self._is_due or now >= self._walked_s + SWEEP_S:
            self.start()
            return walk.question_count
        looks = self._for_next
        self._rest()
        cost = len(self._at_hits) + result.plan.hits / BLOCKS_A_QUESTION
        if (now - self._checked_s) * HITS_SHARE * QUESTIONS_PER_S >= cost * self._waits.count:
            looks, self._checked_s = looks + self._at_hits, now
        looks = [look for look in looks if look not in self._asked]
        self._asked.update(looks)
        for look in looks:
            if self._walk is walk:  # an answer may come at once
                walk.look(look, self._looks[look])
        return len(looks)

    def walk_if_due(self) -> int:
        walk, self._is_hurried = self._walk, False
        if walk is None or self._is_walking or not self._is_due:
            return 0
        self.start()
        return walk.question_count

    @property
    def _is_due(self) -> bool:
        """Whether its result may be given out soon, or soon not be true."""
        ahead_s = self._ahead_s if self._walked_s < self._ahead_s else inf
        return self._now() >= min(self._until_s, ahead_s, self._expires_s)

    @property
    def _last_walk_by_s(self) -> float:
        """A silent node or a late verdict may hold a walk up, but not the end of the wait."""
        return max(self._until_s, self._walked_s) + BRIEF_WAIT_S

    def _looked(self, look: Question, reach: Reach | None) -> None:
        if not (reach and reach.pending):  # or else another answer follows
            self._asked.discard(look)
        if self._walk and reach and not reach.jammed and self._walk.is_outdated_by(look, reach):
            self.start()

    def _walked(self, result: MatchResult) -> None:
        walk, last, now = self._walk, self._result, self._now()
        assert walk
        self._is_walking = False
        was_cut_short = result.plan.miss == codes.DEADLINE or now > self._last_walk_by_s
        if last and was_cut_short and last.plan.hits > result.plan.hits and now < self._expires_s:
            return self._end(last)
        self._result, self._expires_s = result, self._walked_s + walk.lasts_s
        goes_on = not walk.found_all and now < self._until_s
        if not goes_on:
            return self._end(result)
        if last and result.plan.hits > last.plan.hits:
            self._grew_s = now
        self._for_next, self._at_hits = walk.looks_for_next(), walk.looks_at_hits()
        self._looks = {q: partial(self._looked, q) for q in self._for_next + self._at_hits}
        self._rest()

    def _end(self, result: MatchResult) -> None:
        assert self._walk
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
