"""One rank's search for a chain's stored prefix.

Why it finds the whole prefix, however writers raced: a writer starts a run only at a boundary, or
after a block that its node calls a fork point, and a block stays one while it is stored. The walk
begins at a boundary, and at every such position asks both homes. It leaves out only lanes that
begin after the first missing block. A block that was lost and stored again, or copied, is not known
as a fork point. So walks have each fork point *marked* at both homes of its run and in their own
executor, and look for a run after each mark too. Each of the three brings the others back. Walks
also look for a run that begins at the first missing block. And the node at which a run begins is
told of the fork points before it, and renews their marks (`node/serve/fork_points.py`).

A viral prefix is read from a *spare*, a further copy. Its homes are then left in peace, provided
that the spare has all of it, and that the executor's watches (see `node/serve/inventories.py`) show
none of the chain's later blocks in any run that begins inside the prefix. Its keys still name the
homes, as the last walk that asked those has found them.

A walk moves no slice and reserves nothing, so a wrong or stale answer costs a miss and no more.
"""

from collections.abc import Callable
from functools import partial
from itertools import groupby
from math import inf
from operator import itemgetter

from msgspec.structs import replace

from kvpact.executor.matching.answers import Answers, Question, Store
from kvpact.executor.matching.originals import stamps_of_prefix
from kvpact.executor.matching.placing import MatchResult, conclude, originals_of_hits
from kvpact.executor.matching.prompts import Marked, Prompt, Prompts
from kvpact.executor.matching.spares import Spares
from kvpact.keys.chains import LANE_BLOCKS, PIECE_BLOCKS, Plan, Tail, deal
from kvpact.protocol import codes
from kvpact.protocol.messages import HELD, MAX_WALK_BLOCKS, PENDING, SUCCESSOR_BYTES, Reach
from kvpact.protocol.terms import Terms
from kvpact.timing import TICK_S

# Release 0.2 kept a run on one node, up to a lane's length. Such a run is *narrow*. It may end
# anywhere, and may have a rival that was cut in parts at these positions.
NARROW_CUTS = (64, 128, 192)

MAX_FORKS_OF_HEAD = 4  # earlier ones are left to the runs between

_NO_SUCCESSOR = bytes(SUCCESSOR_BYTES)
_as_successor = itemgetter(slice(SUCCESSOR_BYTES))


class Walk:
    def __init__(
        self,
        store: Store,
        prompts: Prompts,
        hashes: list[bytes],
        names: list[bytes],
        after: Tail | None,
        done: Callable[[MatchResult], None],
        terms: Terms | None = None,
    ) -> None:
        """`names` has each block's id less its place. With `after`, the first blocks belong to the
        earlier match that this one continues."""
        self._over = False
        self._callbacks: list[Callable[[Reach | None], None]] = []  # one for each question
        self._store = store
        self._prompts = prompts
        self._hashes = hashes
        self._names = names
        self._successors = [*map(_as_successor, names[1:]), _NO_SUCCESSOR]
        self._done = done
        self._terms = terms
        self._answers = Answers(store, hashes, after)
        self._width = self._answers.groups.width
        self._expected = prompts.expect(names)
        self._spare: list[Question] = []  # its parts
        self._heat = 0.0  # of its prompt, when it was drawn
        self._homes_from = 0  # the spare stands for the runs that begin before this position
        self._first_tick_s = inf
        self._recalled = prompts.recall(names)
        self._answers.marks.update([position for _, _, position in self._recalled])
        self._lanes_asked: dict[int, int] = {}  # by head
        self._deep_asked: set[tuple[int, int, object]] = set()  # heads and lanes, by each map
        self._unanswered = 0
        self._moved_s = -inf
        self._asking = False  # some questions are answered at once, before the next is put
        self._idle_from_s: float | None = None  # since when it has needed none of the open answers

    def moved_s(self) -> float:
        """When a question last went on from one node to the next, as far as these calls saw."""
        self._moved_s = max([self._moved_s, *map(self._store.moved_s, self._callbacks)])
        return self._moved_s

    def start(self) -> None:
        if self._expected:
            self._asking = True
            self._ask_spare()
        self._advance()

    def tick(self, now: float) -> None:
        """Once no open answer can add a hit, wait one more tick. Those answers still help to choose
        the nodes for new blocks."""
        self._advance()
        self._first_tick_s = min(self._first_tick_s, now)
        if self._awaits_spare and now - self._first_tick_s >= 2 * TICK_S:  # it may be silent
            self._homes_from = 0
            self._advance()
        if self._awaited():
            self._idle_from_s = None
        elif self._idle_from_s is None:
            self._idle_from_s = now
        elif now - self._idle_from_s >= TICK_S:
            self.stop(codes.NODE_UNHEALTHY)

    def stop(self, code: int) -> None:
        """End with what has been found. If that may not be all, the code says why."""
        if self._over:
            return
        if code:  # the latest answers may show that the walk is not at its end
            self._ask_all()
        self.abandon()
        answers = self._answers
        if answers.shared or self._expected:
            self._learn_prompts()
        if marked := answers.marked | self._recalled:
            self._prompts.remember(self._names, marked)
            for place, at in answers.unmarked(marked):
                self._store.mark_fork(place, self._id(place, at))
        result = conclude(answers, code if code and self._awaited() else 0)
        filling = {copy.target for copy in result.copies}
        for twins in answers.twins(filling):
            self._note_twins(twins, filling)
        if self._terms and self._terms.retain_s:
            result.originals = originals_of_hits(answers)
        if marked and not self.found_all:
            self._note_head(marked, result.plan)
        self._prefetch(result)
        self._done(result)

    def abandon(self) -> None:
        """End without a result. Open questions would pile up behind a slow node."""
        self._over = True
        while self._callbacks:
            self._store.withdraw(self._callbacks.pop())

    @property
    def found_all(self) -> bool:
        return self._answers.hits == len(self._hashes)

    @property
    def question_count(self) -> int:
        return len(self._answers.questions)

    def next_places(self) -> set[int]:
        """Where the first missing block may come to lie."""
        hits = self._answers.hits
        return {q.place for q in self._answers.questions if q.covers(hits) and not q.spare}

    @property
    def lasts_s(self) -> float:
        """From its start, for how long none of its hits expires."""
        reaches = [q.reach for q in self._answers.holders if q.reach]
        return min([each.lasts_s for each in reaches if each.lasts_s is not None], default=inf)

    def looks_for_next(self) -> list[Question]:
        """To be asked after the walk has ended, like the next."""
        spans = [(self._answers.hits, self._answers.hits + 1)]
        return [Question(0, at, 0, at, spans, spare=False) for at in sorted(self.next_places())]

    def looks_at_hits(self) -> list[Question]:
        hits, looks = self._answers.hits, []
        for q in self._answers.holders:
            if spans := [(start, min(stop, hits)) for start, stop in q.spans if start < hits]:
                looks.append(replace(q, spans=spans))
        return looks

    def look(self, look: Question, answered: Callable[[Reach | None], None]) -> None:
        """It changes nothing on the node. `abandon` withdraws this too."""
        if answered not in self._callbacks:
            self._callbacks.append(answered)
        names = [name for start, stop in look.spans for name in self._names[start:stop]]
        ids = look.place.to_bytes(4, "little").join([b"", *names])
        peek = Terms(self._terms.tenant if self._terms else b"", is_peek=True)
        self._store.walk(look.place, ids, _NO_SUCCESSOR * len(names), answered, peek)

    def is_outdated_by(self, look: Question, reach: Reach) -> bool:
        """Whether a block has come or gone, or a run may now begin where the walk did not ask."""
        answers = self._answers
        held = b"".join([look.holdings[start:stop] for start, stop in look.spans])
        if reach.held.count(HELD) != held.count(HELD):
            return True
        forks = set() if look.spare else set(map(look.end_of, reach.forks))
        return not forks <= answers.forks | answers.marks

    def _note_head(self, marked: set[Marked], plan: Plan) -> None:
        """Of the run that the missing blocks are to begin or join."""
        answers, left = self._answers, plan.hits
        places = {q.head: q.place for q in answers.holders if q.is_first_lane}
        if answers.hits in answers.forks:
            places[answers.hits] = next(at for at, n in plan.pieces if (left := left - n) < 0)
        forks = sorted((at, head, lane) for head, lane, at in marked if at in places and head >= 0)
        if forks and answers.hits < answers.boundary_after(last := forks[-1][0]):
            own = self._id(places[last], last)
            ids = [self._id(answers.homes(head)[0][lane], at - 1) for at, head, lane in forks]
            self._store.note_head(places[last], [own + fork for fork in ids[-MAX_FORKS_OF_HEAD:]])

    def _note_twins(self, twins: list[Question], filling: set[int]) -> None:
        """See `node/serve/twins.py`. A home that is being filled may have forgotten the other."""
        places, first, are_told = sorted(q.place for q in twins), twins[0].spans[0][0], True
        if not (filling.isdisjoint(places) and self._prompts.has_told_of(places)):
            for at in places:
                heads = [self._id(at, first) + self._id(to, first) for to in places if to != at]
                are_told = self._store.note_head(at, heads) and are_told
        self._prompts.note_twins(places, are_told)

    def _id(self, place: int, position: int) -> bytes:
        return place.to_bytes(4, "little") + self._names[position]

    def _prefetch(self, result: MatchResult) -> None:
        """No node can tell which of its blocks are part of the prefix, or which copy is read."""
        names = {q.place: [b""] for q in self._answers.holders if q.reach and q.reach.on_disk}
        if not names:
            return
        places, at = list[int](), self._answers.start
        for place, count in result.plan.pieces:
            places += [place] * count
        for place, start, stop in result.shortcuts:
            places[start:stop] = [place] * (stop - start)
        for place, same in groupby(places[: result.plan.hits]):
            start, at = at, at + len(list(same))
            if place in names:
                names[place] += self._names[start:at]
        for place, own in names.items():
            if ids := place.to_bytes(4, "little").join(own[: 1 + MAX_WALK_BLOCKS]):
                self._store.prefetch(place, ids)

    def _answered(self, question: Question, reach: Reach | None) -> None:
        """Most answers lead to no further question. Those are only noted here, and are reviewed
        together when the last one comes, or at the next tick."""
        if self._over:
            return
        self._unanswered -= not question.answered
        self._answers.add(question, reach)
        leads_on = reach and (reach.restored or (reach.forks and not self._expected))
        if (leads_on or not self._unanswered) and not self._asking:
            self._advance()

    def _advance(self) -> None:
        if not self._over:
            self._ask_all()
            if not self._unanswered and not self._awaited():
                self.stop(0)

    def _ask_all(self) -> None:
        self._asking, answered = True, -1
        answers = self._answers
        while answered < len(answers.questions) - self._unanswered or not answers.reviewed:
            answered = len(answers.questions) - self._unanswered
            if self._awaits_spare:
                self._review_spare()
            answers.review()
            self._ask_more()
        self._asking = False

    def _awaited(self) -> bool:
        """Whether an answer that is still to come may have the first missing block, or tell of a
        fork point before it. Of a block's copies, only one may be known as that."""
        answers = self._answers
        if not (self._unanswered or answers.any_pending):
            return False
        if (hits := answers.hits) == len(self._hashes):
            return False
        if self._awaits_spare:
            return True
        for question in answers.questions:
            if question.spare:
                continue
            if not question.answered and question.bears_on(hits):
                return True
            pending = question.reach.pending if question.reach else None
            # A verdict is far off if another node has yet to get all the offload's slices.
            near = pending and not answers.arriving.issuperset(pending)
            if near and question.says(hits) == PENDING:
                return True
        return False

    def _ask_more(self) -> None:
        """Ask about each head that the answers so far point to, and each that is expected."""
        answers, width = self._answers, self._width
        heads = sorted({*answers.heads(), *self._expected, *[q.head for q in answers.holders]})
        prompt_end = max(self._expected, default=0)
        # New blocks do not go into a prompt's run, so its empty lanes need not tell their waits.
        reached = max(answers.hits, prompt_end)
        for head in heads:
            lanes = (reached - head) // PIECE_BLOCKS + 1 if head < prompt_end else width
            self._ask_homes(head, min(lanes, width))
        past = self._store.past_homes
        if past and reached in heads:
            self._ask_deep_lane(reached, 0)  # a new chain then needs no further round
        if not self._awaited():
            self._guess_heads()
            if past and answers.hits < len(self._hashes):
                for missing in sorted({answers.unbroken, answers.hits}):
                    self._ask_deep_homes(missing)
            if self._store.stops_at_gaps:
                self._ask_past_gap(answers.hits)

    def _guess_heads(self) -> None:
        """A run may begin wherever the known runs end: after a fork point that its node has lost,
        or because it is narrow. The first lane shows whether there is one."""
        answers = self._answers
        heads = sorted({answers.unbroken, answers.hits})
        restored = any(q.reach and q.reach.restored for q in answers.holders)
        for question in answers.holders if restored or self._store.stops_at_gaps else ():
            if question.is_first_lane and question.reach and self._width > 1:
                held, head = question.reach.held, question.head
                end = head + len(held) - len(held.lstrip(HELD))
                if end > head + PIECE_BLOCKS:  # so it is narrow
                    heads += [end, *(cut for cut in NARROW_CUTS if head < cut < end)]
        for head in heads:
            answers.guess_head(head)
            self._ask_homes(head, 1)
        for head in sorted(answers.marks - answers.forks):
            if head < answers.hits < len(self._hashes):
                answers.guess_head(head)
                self._ask_homes(head, self._width)

    def _ask_deep_homes(self, hits: int) -> None:
        """The first missing block would begin a run, or be in any that begins before it."""
        answers = self._answers
        heads = {hits, *[q.head for q in answers.holders_of(hits - 1)]} if hits else {0}
        heads.update([head for head in answers.heads() if head < hits])
        if answers.after and hits == answers.start:
            heads.add(hits - answers.after.in_run)
        for head in sorted(heads):
            if hits < answers.boundary_after(head):
                self._ask_deep_lane(head, (hits - head) // PIECE_BLOCKS % self._width)

    def _ask_deep_lane(self, head: int, lane: int) -> None:
        key = head, lane, self._store.past_homes
        if key not in self._deep_asked and self._homes_from <= head < len(self._hashes):
            self._deep_asked.add(key)
            if homes := self._answers.deep_homes(head, lane):
                spans = self._spans(head, len(self._hashes))
                self._ask_lanes(head, homes, spans, range(lane, lane + 1), spare=False)

    def _ask_past_gap(self, hits: int) -> None:
        """A run may have gone on at its other home, which then lacks its first blocks."""
        covering = [q for q in self._answers.questions if q.covers(hits) and not q.spare]
        told = {q.place for q in covering if q.spans[0][0] == hits or q.says(hits - 1) == HELD}
        for q in {q.place: q for q in covering if q.reach and q.place not in told}.values():
            spans = [(max(start, hits), stop) for start, stop in q.spans if stop > hits]
            self._ask([Question(q.head, q.home, q.lane, q.place, spans, spare=False)])

    def _ask_homes(self, head: int, lanes: int) -> None:
        asked, length = self._lanes_asked.get(head, 0), len(self._hashes)
        if asked >= lanes or not self._homes_from <= head < length:
            return
        self._lanes_asked[head] = lanes
        spans = self._spans(head, length)
        narrow_end = min(head + LANE_BLOCKS, length)
        spans[0] = [(head, narrow_end)] + [span for span in spans[0] if span[0] >= narrow_end]
        homes = self._answers.homes_to_ask(head)
        self._ask_lanes(head, homes, spans, range(asked, lanes), spare=False)

    def _ask_spare(self) -> None:
        """Each chain draws one spare of its longest viral prefix."""
        store, answers = self._store, self._answers
        for end, prompt in reversed(self._expected.items()):
            if not (prompt.is_hot and end in prompt.at_homes):
                continue
            originals, stamps = prompt.at_homes[end]
            table = store.first_entries, len(store.owners)
            spares = Spares(self._hashes[:end], self._width, *table, stamps)
            if count := prompt.spares(spares.most):
                parts = spares.draw(self._hashes[-1], count, store.usable)
                self._spare = [Question(0, p, 0, p, [(at, to)], spare=True) for p, at, to in parts]
                answers.spare_end, self._heat = end, prompt.heat
                answers.spare_of, answers.spare_stamps = originals, stamps
                renews = self._terms and self._terms.retain_s  # which only a home can do
                if parts and not (renews or self._may_go_on_at_homes(end, prompt)):
                    self._homes_from = end
                for question in self._spare:
                    self._ask([question])
                return

    def _may_go_on_at_homes(self, end: int, prompt: Prompt) -> bool:
        """Whether a block after that prefix may be in a run that begins inside it. This follows
        the fork points from run to run, as questions would."""
        answers, after = self._answers, self._answers.after
        if after and (after.overhang or answers.start - after.in_run < end < answers.start):
            return True
        stop = answers.boundary_after(end)
        boundary, stop = stop - answers.groups.run_blocks, min(stop, len(self._names))
        if end in (boundary, stop):
            return False
        names = [self._names[0][:SUCCESSOR_BYTES], *self._successors]
        inner, later = names[boundary : end - 1], set(names[end:stop])
        known = {*answers.heads(), *answers.marks, *[end - back for back in prompt.heads]}
        heads, may = [head for head in sorted(known) if boundary <= head < end], False
        for head in heads:
            if len(heads) > self._store.node_count:  # so the questions go all over the store too
                return True
            for place in self._places(head, stop):
                forks = self._store.forks_without(place, later)
                may |= forks is None  # the other places are still to be watched
                if forks and (own := forks.intersection(inner)):
                    heads += sorted({boundary + inner.index(name) + 1 for name in own} - {*heads})
        return may

    def _places(self, head: int, stop: int) -> list[int]:
        """Wherever that run may have a block before `stop`."""
        answers, lanes = self._answers, min((stop - 1 - head) // PIECE_BLOCKS + 1, self._width)
        homes = answers.homes_to_ask(head)
        return [home[n] for n in range(lanes) for home in homes + answers.deep_homes(head, n)]

    def _review_spare(self) -> None:
        """While the homes of its prefix are not asked."""
        answered = [question.reach for question in self._spare if question.answered]
        if not all(reach and not reach.held.strip(HELD) for reach in answered):
            self._homes_from = 0
        elif len(answered) == len(self._spare):
            self._answers.trust_spare()

    @property
    def _awaits_spare(self) -> bool:
        return bool(self._homes_from) and self._homes_from not in self._answers.forks

    def _learn_prompts(self) -> None:
        answers, prompts, names = self._answers, self._prompts, self._names
        for end in sorted({*answers.forks, *self._expected}):
            known = self._expected.get(end)
            if end <= self._homes_from:
                continue
            if end in answers.forks and (end <= answers.shared or (known and known.is_hot)):
                prompt = prompts.add(names[end - 1])
                prompt.heads = tuple({end - q.head for q in answers.holders if q.head < end})
                if answers.spare_end < end <= answers.viral:
                    prompt.warm(prompt.heat)
            elif known and not known.is_hot:  # homes that are too busy to answer need no more
                prompts.forget(names[end - 1])
            if known:
                self._learn_originals(known, end)
        if self._spare and (reach := self._spare[-1].reach) and reach.viral:
            self._expected[answers.spare_end].warm(self._heat)

    def _learn_originals(self, prompt: Prompt, end: int) -> None:
        """A prefix that its homes have lost has no spares, until it is stored again."""
        if not (prompt.is_hot and self._store.node_count > max(self._width, 2)):
            return prompt.at_homes.clear()
        answers = self._answers
        originals = [each for each in answers.originals() if each.start < end]
        if stamps := stamps_of_prefix(originals, end):
            prompt.at_homes[end] = originals, stamps
        elif not any(q.is_unsure and q.head < end for q in answers.questions if not q.spare):
            prompt.at_homes.pop(end, None)

    def _spans(self, head: int, end: int) -> list[list[tuple[int, int]]]:
        """For each lane of the run, its pieces that come before `end`."""
        spans: list[list[tuple[int, int]]] = [[] for _ in range(self._width)]
        length = min(end, self._answers.boundary_after(head)) - head
        for lane, start, stop in deal(0, length, self._width):
            spans[lane].append((head + start, head + stop))
        return spans

    def _ask_lanes(
        self,
        head: int,
        homes: list[tuple[int, ...]],
        spans: list[list[tuple[int, int]]],
        lanes: range,
        spare: bool,
    ) -> None:
        for lane in lanes:
            if own := spans[lane]:
                self._ask([Question(head, home[0], lane, home[lane], own, spare) for home in homes])

    def _ask(self, questions: list[Question]) -> None:
        """They are all about the same blocks."""
        names, successors = list[bytes](), list[bytes]()
        for start, stop in questions[0].spans:
            names += self._names[start:stop]
            successors += self._successors[start:stop]
        self._answers.questions += questions
        self._unanswered += len(questions)
        packed_successors = b"".join(successors)
        for question in questions:
            place = question.place.to_bytes(4, "little")
            ids, answered = place + place.join(names), partial(self._answered, question)
            self._callbacks.append(answered)
            self._store.walk(question.place, ids, packed_successors, answered, self._terms)
