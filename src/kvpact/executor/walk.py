"""One rank's search for a chain's stored prefix.

Why it finds the whole prefix, however writers raced: a writer starts a run only at a boundary, at
a cut in a chain's first run, or after a block that its node calls a fork point, and a block stays
one while it is stored. The walk begins at a boundary, and asks both homes for a head at every such
position.

A walk moves no slice and reserves nothing, so a wrong or stale answer costs a miss and no more.
It may therefore also ask ahead, about heads that it only expects.
"""

from collections.abc import Callable
from functools import partial
from itertools import chain
from math import inf

from kvpact.chains import Tail, homes
from kvpact.executor.placing import CUTS, Answers, MatchResult, Store, Stretch, stripes
from kvpact.executor.prompts import Prompt, Prompts
from kvpact.health.patience import LONGEST_TIMEOUT_S
from kvpact.wire.store_messages import MAX_WALK_BLOCKS, Reach

SPARE_PATIENCE_S = 0.05  # for the answer about a copy of blocks that have been found already
RUNS_AHEAD = 3  # after a run that reaches a boundary, these many more are expected


class Walk:
    def __init__(
        self,
        store: Store,
        prompts: Prompts,
        hashes: list[bytes],
        names: list[bytes],
        after: Tail | None,
        block_bytes: int,
        done: Callable[[MatchResult | None], None],
    ) -> None:
        """`names` has each block's id less its place. With `after`, the first `after.offset`
        blocks belong to the earlier match that this one continues."""
        self.over = False
        self._store = store
        self._prompts = prompts
        self._hashes = hashes
        self._names = names
        self._done = done
        self._continues = after is not None
        self._answers = Answers(store, hashes, after, block_bytes, prompts.reads_beginnings)
        self._uses_stripes = prompts.is_read(hashes[0])
        self._striped = 0  # the length of prefix that the stripes were asked about
        self._every_set = False  # or only the one that it reads
        self._unanswered: dict[Stretch, bool] = {}  # and whether it is a stripe
        self._asking = 0  # above 0 while questions are being put, since some are answered at once
        self._began_s = inf  # its first tick
        self._spare_s: float | None = None  # since when only copies are waited for

    def start(self) -> None:
        self._asking += 1
        self._ask_homes(0)
        self._ask_homes(self._answers.start)
        prompt = self._prompts.find(self._hashes)
        for cut in [c for c in CUTS if c < prompt.length] if prompt else self._answers.cuts():
            self._ask_homes(cut)
        if prompt:
            for head in prompt.heads:
                self._ask_homes(head)
            self._ask_stripes(prompt.viral if self._uses_stripes else 0)
        self._asking -= 1
        self._advance()

    def tick(self, now: float) -> None:
        """A walk may meet one silent node after another, and waits for them all only as long as
        for one. A hot prefix has other copies, so it hardly waits at all."""
        self._began_s = min(self._began_s, now)
        if now - self._began_s >= LONGEST_TIMEOUT_S:
            self._finish()
        elif not all(stripe or self._is_spare(s) for s, stripe in self._unanswered.items()):
            self._spare_s = None
        elif self._spare_s is None:
            self._spare_s = now
        elif now - self._spare_s >= SPARE_PATIENCE_S:
            self._spare_s = None
            self._unanswered.clear()
            self._advance()

    def _is_spare(self, stretch: Stretch) -> bool:
        """A home may hold more of the chain than the shared prefix, so only a node's own fault is
        a reason to do without it."""
        held = any(other.end > other.head for other in self._answers.heads[stretch.head])
        shared = self._answers.longest(lambda reach: reach.shared)
        return held and stretch.head < shared and not self._store.defers(stretch.place)

    def _ask_homes(self, head: int) -> None:
        heads = self._answers.heads
        if head in heads or head >= len(self._hashes):
            return
        heads[head] = [Stretch(head, p) for p in homes(self._hashes[head], self._store.owners)]
        names = self._names[head : min(head + MAX_WALK_BLOCKS, len(self._hashes))]
        for stretch in heads[head]:
            self._ask(stretch, names)

    def _ask_stripes(self, viral: int, every_set: bool = False) -> None:
        self._striped, self._every_set = viral, every_set
        self._answers.stripes = stripes(self._hashes, viral, self._store, every_set)
        for stripe, end in chain(*self._answers.stripes):
            self._ask(stripe, self._names[stripe.head : end], stripe=True)

    def _ask(self, stretch: Stretch, names: list[bytes], stripe: bool = False) -> None:
        self._unanswered[stretch] = stripe
        place = stretch.place.to_bytes(4, "little")
        self._store.walk(stretch.place, place + place.join(names), partial(self._answered, stretch))

    def _answered(self, stretch: Stretch, reach: Reach | None) -> None:
        if self.over or stretch not in self._unanswered:
            return
        stretch.reach = reach
        if not self._unanswered.pop(stretch) and reach and reach.held:
            self._asking += 1
            for length in (*reach.forks, reach.held):
                self._ask_homes(stretch.head + length)
            if stretch.head in (0, *CUTS) and stretch.end < len(self._hashes):
                for cut in CUTS:  # another writer may have cut this run, and gone further
                    if stretch.head < cut < stretch.end:
                        self._ask_homes(cut)
            if stretch.end % (run_blocks := self._answers.run_blocks()) == 0:
                for ahead in range(1, RUNS_AHEAD + 1):
                    self._ask_homes(stretch.end + ahead * run_blocks)
            self._asking -= 1
        self._advance()

    def _advance(self) -> None:
        if self._asking or self._unanswered or self.over:
            return
        viral = self._answers.longest(lambda reach: reach.viral) if self._uses_stripes else 0
        every_set = bool(viral) and self._answers.may_copy()
        if (viral, every_set) != (self._striped, self._every_set):
            self._asking += 1
            self._ask_stripes(viral, every_set)
            self._asking -= 1
        if not self._unanswered:
            self._finish()

    def _finish(self) -> None:
        self.over = True
        self._remember_prompt()
        self._done(self._answers.conclude())

    def _remember_prompt(self) -> None:
        if not self._continues and any(stretch.end for stretch in self._answers.heads[0]):
            self._prompts.found_beginning(self._hashes[0])
        if shared := self._answers.longest(lambda reach: reach.shared):
            heads = [stretch.head for stretch in self._answers.found() if 0 < stretch.head < shared]
            prompt = Prompt(shared, self._hashes[shared - 1], [*heads, shared], self._striped)
            self._prompts.walked(self._hashes[0], prompt)
