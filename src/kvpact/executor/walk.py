"""One rank's search for a chain's stored prefix, and its choice of homes for the rest.

Why it finds the whole prefix, however writers raced: a writer starts a run only where its chain
begins, where the run before is full, or after a block that its node calls a fork point, and a
block stays one while it is stored. The walk asks both homes for a head at every such position.

A walk moves no slice and reserves nothing, so a wrong or stale answer costs a miss and no more.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from typing import Protocol

from msgspec import Struct, msgpack

from kvpact.chains import MAX_RUN_BLOCKS, PLACES, Cursor, Plan, Tail, candidates, homes, lay_out
from kvpact.wire.store_messages import MAX_WALK_BLOCKS, Reach

MAX_RUN_BYTES = 2 << 30  # of all ranks: a run is read from one node
MIN_RUNS_A_NODE = 16
MIN_RUN_BLOCKS = 8
BUSIER = 1.2  # a new run goes to its second home if the first moves this many times the bytes
QUIET_LOAD = 1 << 20  # bytes a second; no node is busy below this
SPARE_PATIENCE_S = 0.05  # for the answer about a copy of blocks that have been found already
MAX_STRIPES = 64
MAX_COPIES = 1024  # that one match asks for
MAX_ENDS = 4
MAX_AVOIDED = 8


class Copy(Struct, array_like=True, gc=False):
    """The block at `position` in a match's chain is to be stored at another place too."""

    position: int
    source: int
    target: int


class Finding(Struct, array_like=True, gc=False):
    """What the walker tells all ranks, through the log."""

    plan: Plan
    copies: list[Copy]


decode_finding = msgpack.Decoder(Finding).decode


class Store(Protocol):
    @property
    def owners(self) -> Sequence[str]: ...

    @property
    def entries(self) -> Sequence[int]:
        """One index into `owners` for each node."""

    def usable(self, place: int) -> bool: ...

    def unusable_entries(self, most: int) -> tuple[int, ...]:
        """The indexes into `owners` of nodes that take no work, or none if there are more."""

    def walk(
        self, place: int, blocks: list[bytes], done: Callable[[Reach | None], None]
    ) -> None: ...


@dataclass(slots=True, eq=False)
class _Stretch:
    """What one place holds of the chain, from one position on."""

    head: int  # -1 for the last block of the chain that this one continues
    place: int
    before: int = 0  # blocks of the run that come before `head`
    reach: Reach | None = None  # None until the node answers, which it may never

    @property
    def end(self) -> int:
        return self.head + (self.reach.held if self.reach else 0)


class Walk:
    def __init__(
        self,
        store: Store,
        hashes: list[bytes],
        names: list[bytes],
        after: Cursor | None,
        block_bytes: int,
        done: Callable[[Finding], None],
    ) -> None:
        """`names` has each block's id less its place. With `after`, it ends with the name of the
        block that comes before the chain, so that `names[-1]` is right."""
        self.over = False
        self._store = store
        self._hashes = hashes
        self._names = names
        self._after = after
        self._block_bytes = block_bytes
        self._done = done
        self._heads: dict[int, list[_Stretch]] = {}  # the first home comes first
        self._stripes: list[_Stretch] | None = None  # once the chain itself has been walked
        self._viral = 0  # how many blocks the stripes are for
        self._stripe_step = 1
        self._unanswered: set[_Stretch] = set()
        self._asking = 0  # above 0 while questions are being put
        self._spare_s: float | None = None  # since when only copies are waited for

    def start(self) -> None:
        self._asking += 1
        if self._after:
            names = [self._names[-1], *self._names[: min(len(self._hashes), MAX_RUN_BLOCKS)]]
            self._heads[-1] = [_Stretch(-1, place, used - 1) for place, used in self._after.ends]
            for stretch in self._heads[-1]:
                self._ask(stretch, names)
        self._ask_homes(0)
        self._asking -= 1
        self._advance()

    def tick(self, now: float) -> None:
        """A hot prefix has other copies, so it need not wait for a node that has gone quiet."""
        if not all(map(self._is_spare, self._unanswered)):
            self._spare_s = None
        elif self._spare_s is None:
            self._spare_s = now
        elif now - self._spare_s >= SPARE_PATIENCE_S:
            self._spare_s = None
            self._unanswered.clear()
            self._advance()

    def _is_spare(self, stretch: _Stretch) -> bool:
        if self._stripes is not None:
            return True
        shared = self._longest(lambda reach: reach.shared)
        return any(stretch.head < twin.end for twin in self._heads[stretch.head]) and (
            stretch.head < shared
        )

    def _ask_homes(self, head: int) -> None:
        if head in self._heads or head >= len(self._hashes):
            return
        places = homes(self._hashes[head], self._store.owners)
        self._heads[head] = [_Stretch(head, place) for place in places]
        names = self._names[head : min(head + MAX_WALK_BLOCKS, len(self._hashes))]
        for stretch in self._heads[head]:
            self._ask(stretch, names)

    def _ask(self, stretch: _Stretch, names: list[bytes]) -> None:
        self._unanswered.add(stretch)
        place = stretch.place.to_bytes(4, "little")
        blocks = [place + name for name in names]
        self._store.walk(stretch.place, blocks, partial(self._answered, stretch))

    def _answered(self, stretch: _Stretch, reach: Reach | None) -> None:
        if self.over or stretch not in self._unanswered:
            return
        self._unanswered.remove(stretch)
        stretch.reach = reach
        if reach and reach.held and self._stripes is None:
            self._asking += 1
            for length in (*reach.forks, reach.held):
                self._ask_homes(stretch.head + length)
            self._asking -= 1
        self._advance()

    def _advance(self) -> None:
        if self._asking or self._unanswered or self.over:
            return
        if self._stripes is None:
            self._ask_stripes()
        if not self._unanswered:
            self.over = True
            self._done(self._conclude())

    def _ask_stripes(self) -> None:
        """A viral prefix is also kept block by block over the nodes: stripe `i` has every n-th
        block from position `i` on."""
        self._stripes, self._viral = [], self._longest(lambda reach: reach.viral)
        if not self._viral or len(entries := self._store.entries) <= 2:
            return
        salt, size = next(candidates(self._hashes[0])), len(self._store.owners)
        step = self._stripe_step = min(len(entries), MAX_STRIPES)
        self._asking += 1
        for first in range(min(step, self._viral)):
            entry = entries[(salt + first) % len(entries)]
            stripe = _Stretch(first, entry + salt % (PLACES // size) * size)
            self._stripes.append(stripe)
            self._ask(stripe, self._names[first : self._viral : step][:MAX_WALK_BLOCKS])
        self._asking -= 1

    def _found(self) -> list[_Stretch]:
        return [s for stretches in self._heads.values() for s in stretches if s.end > s.head]

    def _longest(self, length: Callable[[Reach], int]) -> int:
        """How far into the chain any node says that something holds."""
        ends = [s.head + length(s.reach) for s in self._found() if s.reach and length(s.reach)]
        return max(ends, default=0)

    def _conclude(self) -> Finding:
        found, shared = self._found(), self._longest(lambda reach: reach.shared)
        hits = max((stretch.end for stretch in found), default=0)
        path = _path(found, hits, shared)
        runs = [(stretch.place, end - max(stretch.head, 0)) for stretch, end in path]
        copies: list[Copy] = []
        if shared:
            places = [place for place, count in runs for _ in range(count)]
            copies = self._missing_twins(path, shared)
            copies += self._use_stripes(places)
            runs = [(place, len(list(blocks))) for place, blocks in groupby(places)]
            if not any(stretch.reach and stretch.reach.copy for stretch in found):
                copies = []
        tail = self._tail(found, path, hits)
        tail.modulus, tail.avoid = (
            len(self._store.owners),
            self._store.unusable_entries(MAX_AVOIDED),
        )
        if new_runs := lay_out(self._hashes[hits:], tail, self._store.usable):
            cursor = Cursor.at(self._hashes[-1], tail.after(new_runs))
        else:
            ends = [(s.place, s.before + hits - s.head) for s in found if s.end == hits]
            cursor = Cursor(self._hashes[-1], ends[:MAX_ENDS], tail)
        plan = Plan(hits, [run for run in runs + new_runs if run[1]], cursor)
        return Finding(plan, sorted(copies, key=lambda copy: copy.position)[:MAX_COPIES])

    def _tail(self, found: list[_Stretch], path: list[tuple[_Stretch, int]], hits: int) -> Tail:
        """Where the first block that is missing goes."""
        place, room, run_blocks = 0, 0, self._run_blocks()
        if path:
            last = path[-1][0]
            at_fork = any(s.reach and hits - s.head in s.reach.forks for s in found)
            place, room = (
                last.place,
                0 if at_fork else run_blocks - last.before - (hits - last.head),
            )
        elif self._after:
            place, room = self._after.tail.place, self._after.tail.room
        if room > 0 and self._store.usable(place):
            return Tail(place, room, run_blocks)
        if hits < len(self._hashes) and (home := self._new_home(self._heads[hits])):
            return Tail(home.place, run_blocks, run_blocks)
        return Tail(place, 0, run_blocks)

    def _new_home(self, stretches: list[_Stretch]) -> _Stretch | None:
        """The first home, unless there is a reason for the second. A chain that comes back to the
        node that evicted it teaches that node what is worth keeping."""
        open_homes = [(s, s.reach) for s in stretches if s.reach and self._store.usable(s.place)]
        if len(open_homes) < 2:
            return open_homes[0][0] if open_homes else None
        (first, one), (second, two) = open_homes
        if one.remembered != two.remembered:
            return first if one.remembered else second
        return second if one.load > BUSIER * two.load + QUIET_LOAD else first

    def _run_blocks(self) -> int:
        """The same for all writers of one chain, so that their runs end at the same blocks."""
        if self._after:
            return self._after.tail.run_blocks
        capacities = [s.reach.capacity_bytes for s in self._heads[0] if s.reach]
        share = min(filter(None, capacities), default=MAX_RUN_BYTES * MIN_RUNS_A_NODE)
        fit = min(MAX_RUN_BYTES, share // MIN_RUNS_A_NODE) // self._block_bytes
        return max(MIN_RUN_BLOCKS, min(fit, MAX_RUN_BLOCKS))

    def _missing_twins(self, path: list[tuple[_Stretch, int]], shared: int) -> list[Copy]:
        """A prefix that many chains share is kept at both homes of each of its runs."""
        return [
            Copy(position, stretch.place, twin.place)
            for stretch, end in path
            if stretch.head >= 0
            for twin in self._heads[stretch.head]
            if twin.reach and self._store.usable(twin.place)
            for position in range(twin.end, min(end, shared))
        ]

    def _use_stripes(self, places: list[int]) -> list[Copy]:
        """Change `places` to read from the stripes, and return the copies that those lack."""
        copies = []
        for stripe in self._stripes or ():
            if stripe.reach is None:
                continue
            positions = range(stripe.head, self._viral, self._stripe_step)
            for position in positions[: stripe.reach.held]:
                places[position] = stripe.place
            if self._store.usable(stripe.place):
                copies += [Copy(p, places[p], stripe.place) for p in positions[stripe.reach.held :]]
        return copies


def _path(found: list[_Stretch], hits: int, shared: int) -> list[tuple[_Stretch, int]]:
    """The fewest stretches that cover the hits, each with the position at which it is left. Of two
    homes that hold a shared prefix, the less loaded is read."""
    path: list[tuple[_Stretch, int]] = []
    end = hits
    while covering := [s for s in found if s.head < end <= s.end]:
        stretch = min(
            covering, key=lambda s: (s.head, s.reach.load if s.reach and s.head < shared else 0)
        )
        path.append((stretch, end))
        end = stretch.head
        if end <= 0:
            break
    return path[::-1]
