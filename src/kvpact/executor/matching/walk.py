"""One rank's search for a chain's stored prefix.

Why it finds the whole prefix, however writers raced: a writer starts a run only at a boundary, or
after a block that its node calls a fork point, and a block stays one while it is stored. The walk
begins at a boundary, and at every such position asks all lanes of both homes.

A walk moves no slice and reserves nothing, so a wrong or stale answer costs a miss and no more.
"""

from collections.abc import Callable
from functools import partial

from kvpact import codes
from kvpact.chains import LANE_BLOCKS, PIECE_BLOCKS, Tail, candidates, deal, homes
from kvpact.executor.matching.placing import Answers, MatchResult, Question, Store
from kvpact.timing import TICK_S
from kvpact.wire.store_messages import HELD, PENDING, SUCCESSOR_BYTES, Reach

MAX_SPARE_HOMES = 32
# Release 0.2 kept a run on one node, up to a lane's length. Such a run is *narrow*. It may end
# anywhere, and may have a rival that was cut in parts at these positions.
NARROW_CUTS = (64, 128, 192)

_NO_SUCCESSOR = bytes(SUCCESSOR_BYTES)


class Walk:
    def __init__(
        self,
        store: Store,
        hashes: list[bytes],
        names: list[bytes],
        after: Tail | None,
        done: Callable[[MatchResult], None],
    ) -> None:
        """`names` has each block's id less its place. With `after`, the first blocks belong to the
        earlier match that this one continues."""
        self.over = False
        self._store = store
        self._hashes = hashes
        self._names = names
        self._successors = [*(name[:SUCCESSOR_BYTES] for name in names[1:]), _NO_SUCCESSOR]
        self._done = done
        self._answers = Answers(store, hashes, after)
        self._lanes_asked: dict[int, int] = {}  # by head
        self._spares_asked: set[int] = set()  # heads
        self._asking = False  # some questions are answered at once, before the next is put
        self._idle_from_s: float | None = None  # since when it has needed none of the open answers

    def start(self) -> None:
        self._advance()

    def tick(self, now: float) -> None:
        """An answer that cannot add a hit is worth a moment, for a better choice of nodes."""
        if self._awaited():
            self._idle_from_s = None
        elif self._idle_from_s is None:
            self._idle_from_s = now
        elif now - self._idle_from_s >= TICK_S:
            self.stop(codes.NODE_UNHEALTHY)

    def stop(self, code: int) -> None:
        """End with what has been found. If that may not be all, the code says why."""
        if not self.over:
            self.over = True
            self._done(self._answers.conclude(code if self._awaited() else 0))

    def _answered(self, question: Question, reach: Reach | None) -> None:
        if not self.over:
            self._answers.add(question, reach)
            if not self._asking:
                self._advance()

    def _advance(self) -> None:
        self._asking = True
        while self._ask_more():
            pass
        self._asking = False
        if not self._awaited() and all(q.answered for q in self._answers.questions):
            self.stop(0)

    def _awaited(self) -> bool:
        """Whether an answer that is still to come may have the first missing block."""
        answers = self._answers
        hits = answers.hits
        for question in answers.questions:
            if question.spare:
                continue
            if not question.answered and question.covers(hits):
                return True
            pending = question.reach.pending if question.reach else None
            # A verdict is far off if another node has yet to get all the offload's slices.
            near = pending and not answers.arriving.issuperset(pending)
            if near and question.says(hits) == PENDING:
                return True
        return False

    def _ask_more(self) -> bool:
        """Ask about each head that the answers so far point to. False if there was none."""
        answers, width = self._answers, self._store.groups.width
        asked = len(answers.questions)
        for head in answers.heads():
            self._ask_homes(head, width)
        if self._awaited():
            return len(answers.questions) > asked
        # A run may begin where the others end: after a narrow one, or if a node has lost the mark
        # of a fork point. That is rare, so one lane is asked first.
        for head in (answers.unbroken, answers.hits):
            self._ask_homes(head, 1)
        if self._store.stops_at_gaps:
            self._ask_past_gap(answers.hits)
        for question in [q for q in answers.questions if q.is_first_lane and q.reach]:
            self._follow_first_lane(question)
        for head in sorted(self._lanes_asked.keys() - self._spares_asked):
            if head < answers.viral and answers.holds_any(head):
                self._ask_spare(head)
        return len(answers.questions) > asked

    def _ask_past_gap(self, hits: int) -> None:
        """A run may have gone on at its other home, which then lacks its first blocks."""
        covering = [q for q in self._answers.questions if q.covers(hits) and not q.spare]
        told = {q.place for q in covering if q.spans[0][0] == hits or q.says(hits - 1) == HELD}
        for q in {q.place: q for q in covering if q.reach and q.place not in told}.values():
            spans = [(max(start, hits), stop) for start, stop in q.spans if stop > hits]
            self._ask(Question(q.head, q.home, q.lane, q.place, spans, spare=False))

    def _follow_first_lane(self, question: Question) -> None:
        assert question.reach
        held = question.reach.held
        leading = len(held) - len(held.lstrip(HELD))
        if leading:
            self._ask_homes(question.head, self._store.groups.width)
        if leading > PIECE_BLOCKS and self._store.groups.width > 1:  # so it is narrow
            end = question.head + leading
            for head in [end, *(cut for cut in NARROW_CUTS if question.head < cut < end)]:
                self._ask_homes(head, 1)

    def _ask_homes(self, head: int, lanes: int) -> None:
        asked = self._lanes_asked.get(head, 0)
        if asked < lanes and head < len(self._hashes):
            self._lanes_asked[head] = lanes
            for home in homes(self._hashes[head], self._store.owners):
                self._ask_lanes(head, home, range(asked, lanes), spare=False)

    def _ask_spare(self, head: int) -> None:
        """A viral prefix may have a copy on every group. Each chain tries one of them."""
        self._spares_asked.add(head)
        store, groups = self._store, self._store.groups
        own = homes(self._hashes[head], store.owners)
        count = min(store.node_count // groups.width, MAX_SPARE_HOMES)
        if count > len(own):
            number = next(candidates(self._hashes[-1])) % count
            spare = groups.shifted(own[0], number * groups.entries // groups.width // count)
            if spare not in own:
                self._ask_lanes(head, spare, range(groups.width), spare=True)

    def _ask_lanes(self, head: int, home: int, lanes: range, spare: bool) -> None:
        answers, groups = self._answers, self._store.groups
        end = min(answers.viral if spare else answers.boundary_after(head), len(self._hashes))
        narrow_end = head if spare else min(head + LANE_BLOCKS, len(self._hashes))
        spans: list[list[tuple[int, int]]] = [[] for _ in range(groups.width)]
        if narrow_end > head:
            spans[0].append((head, narrow_end))
        for lane, start, stop in deal(
            0, min(end, answers.boundary_after(head)) - head, groups.width
        ):
            if lane or head + start >= narrow_end:
                spans[lane].append((head + start, head + stop))
        places = groups.lanes(home)
        for lane in lanes:
            if spans[lane]:
                self._ask(Question(head, home, lane, places[lane], spans[lane], spare))

    def _ask(self, question: Question) -> None:
        self._answers.questions.append(question)
        names, successors = list[bytes](), list[bytes]()
        for start, stop in question.spans:
            names += self._names[start:stop]
            successors += self._successors[start:stop]
        place = question.place.to_bytes(4, "little")
        ids, answered = place + place.join(names), partial(self._answered, question)
        self._store.walk(question.place, ids, b"".join(successors), answered)
