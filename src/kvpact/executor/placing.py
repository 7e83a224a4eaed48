"""From what a walk has found to a plan: where each block is read or stored, and what is copied."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import groupby
from math import ceil
from typing import Protocol

from msgspec import Struct, msgpack

from kvpact import codes
from kvpact.chains import (
    MAX_RUN_BLOCKS,
    PLACES,
    Plan,
    Tail,
    candidates,
    lay_out,
)
from kvpact.wire.store_messages import Reach

MAX_RUN_BYTES = 2 << 30  # of all ranks: a run is read from one node
MIN_RUNS_A_NODE = 16
MIN_RUN_BLOCKS = 8
BUSIER = 1.02  # a new run goes to its second home if the first moves this many times the bytes
QUIET_BLOCKS = 8  # a second; a difference below this is chance
# A long chain that is new from its first block may be a prompt that many replicas are about to
# read, too briefly for copies. So its first run is cut at these positions, and each part chooses
# its own home. But the chain then needs more nodes. A replica that keeps prompts itself gains
# nothing for that, and a much longer chain has too much to lose behind each part.
CUTS = (64, 128, 192)
UNCUT_BLOCKS = 128
MAX_CUT_CHAIN_BLOCKS = 384
# A viral prefix is spread over the nodes in pieces. Each piece costs its reader a request, so there
# are several sets of pieces, each on its own nodes, and a reader uses one set.
MAX_STRIPES = 128  # of all sets
MAX_STRIPE_SETS = 4
MIN_SET_NODES = 4
MAX_COPIES = 1024  # that one match asks for
MAX_AVOIDED = 8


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
    def entries(self) -> Sequence[int]:
        """One index into `owners` for each node."""

    def usable(self, place: int) -> bool: ...

    def defers(self, place: int) -> bool:
        """Whether its node is late with a walk, and yet not known to be slow."""

    def steady(self, place: int) -> bool:
        """Whether its node has had no trouble lately, so that its load is its usual one."""

    def unusable_entries(self, most: int) -> tuple[int, ...]:
        """The indexes into `owners` of nodes that take no work, or none if there are more."""

    def walk(self, place: int, ids: bytes, done: Callable[[Reach | None], None]) -> None: ...


@dataclass(slots=True, eq=False)
class Stretch:
    """What one place holds of the chain, from one position on."""

    head: int
    place: int
    reach: Reach | None = None  # None until the node answers, which it may never

    @property
    def end(self) -> int:
        return self.head + (self.reach.held if self.reach else 0)


Stripes = list[tuple[Stretch, int]]
"""The pieces of a viral prefix, and where each ends."""


def stripes(hashes: list[bytes], viral: int, store: Store, every_set: bool) -> list[Stripes]:
    """The set that this chain reads, and then the others if they are wanted."""
    entries, size = store.entries, len(store.owners)
    if len(entries) <= 2 or not viral:  # the two homes are all there is
        return []
    nodes = min(len(entries), MAX_STRIPES)
    sets = max(1, min(nodes // MIN_SET_NODES, MAX_STRIPE_SETS))
    pieces = nodes // sets
    length, salt = min(ceil(viral / pieces), MAX_RUN_BLOCKS), next(candidates(hashes[0]))
    base, own = salt % (PLACES // size) * size, next(candidates(hashes[-1]))
    return [
        [
            (Stretch(head, base + entries[index % len(entries)]), min(head + length, viral))
            for index, head in enumerate(range(0, viral, length), salt + number % sets * pieces)
        ]
        for number in range(own, own + (sets if every_set else 1))
    ]


class Answers:
    """The answers of one walk."""

    def __init__(
        self, store: Store, hashes: list[bytes], after: Tail | None, block_bytes: int, may_cut: bool
    ) -> None:
        self.start = after.offset if after else 0  # of the blocks that the match was given
        self.heads: dict[int, list[Stretch]] = {}  # by position; the first home comes first
        self.stripes: list[Stripes] = []  # the first set is read
        self._store = store
        self._hashes = hashes
        self._after = after
        self._block_bytes = block_bytes
        self._may_cut = may_cut and not after and len(hashes) <= MAX_CUT_CHAIN_BLOCKS

    def found(self) -> list[Stretch]:
        """The stretches that hold something, and that no miss comes before."""
        found, end = [], self.start
        for head in sorted(self.heads):
            if head > end:
                break
            for stretch in self.heads[head]:
                if stretch.end > head:
                    found.append(stretch)
                    end = max(end, stretch.end)
        return found

    def longest(self, length: Callable[[Reach], int]) -> int:
        """How far into the chain any node says that something holds."""
        ends = [s.head + length(s.reach) for s in self.found() if s.reach and length(s.reach)]
        return max(ends, default=0)

    def may_copy(self) -> bool:
        return any(stretch.reach and stretch.reach.copy for stretch in self.found())

    def conclude(self) -> MatchResult | None:
        """None if no node could say how long this chain's runs are."""
        if not self._after and not any(stretch.reach for stretch in self.heads[0]):
            return None
        found, shared = self.found(), self.longest(lambda reach: reach.shared)
        end = max((stretch.end for stretch in found), default=0)
        path = _path(found, end, shared)
        hits = max(end, self.start)
        places = [0] * hits  # the earlier match's blocks may leave gaps
        for stretch, left in path:
            places[stretch.head : left] = [stretch.place] * (left - stretch.head)
        copies: list[Copy] = []
        if self.stripes and self.stripes[0][-1][1] > hits:
            self.stripes = []  # asked about ahead, by a walk that ran out of time before their end
        if shared:
            for stripe, _ in self.stripes[0] if self.stripes else ():
                places[stripe.head : stripe.end] = [stripe.place] * (stripe.end - stripe.head)
            if self.may_copy():
                copies = self._missing_at_other_homes(path, shared) + self._missing_stripes(places)
        runs = [(place, len(list(blocks))) for place, blocks in groupby(places[self.start :])]
        tail = Tail(
            self._next_place(found, path, hits),
            hits % self.run_blocks(),
            self.run_blocks(),
            len(self._store.owners),
            self._store.unusable_entries(MAX_AVOIDED),
        )
        new = hits
        for cut in self.cuts() if not hits else ():
            if tail.place is None or not (home := self._new_home(self.heads.get(cut, []))):
                break
            runs.append((tail.place, cut - new))
            tail.place, tail.offset, new = home.place, cut, cut
        if new_runs := lay_out(self._hashes[new:], tail, self._store.owners, self._store.usable):
            tail = tail.after(new_runs)
        answered = all(s.reach for head, asked in self.heads.items() if head <= hits for s in asked)
        miss = codes.ABSENT if answered else codes.NODE_UNHEALTHY
        plan = Plan(hits - self.start, runs + new_runs, tail, miss)
        return MatchResult(plan, sorted(copies, key=lambda copy: copy.position)[:MAX_COPIES])

    def _next_place(
        self, found: list[Stretch], path: list[tuple[Stretch, int]], hits: int
    ) -> int | None:
        """Where the first block that is missing goes. It joins the run before it even on a node
        that takes no offloads, since a run that began here might be missed."""
        place = None
        if path and path[-1][1] == hits:
            at_fork = any(s.reach and hits - s.head in s.reach.forks for s in found)
            place = None if at_fork or hits % self.run_blocks() == 0 else path[-1][0].place
        elif self._after:  # the earlier match's blocks have yet to be stored
            place = self._after.place
        if (
            place is None
            and hits < len(self._hashes)
            and (home := self._new_home(self.heads[hits]))
        ):
            return home.place
        return place

    def cuts(self) -> list[int]:
        """Where this chain is cut, if it is new."""
        length = min(len(self._hashes), self.run_blocks())
        return (
            [cut for cut in CUTS if cut < length] if self._may_cut and length > UNCUT_BLOCKS else []
        )

    def _new_home(self, stretches: list[Stretch]) -> Stretch | None:
        """The first home, unless there is a reason for the second. A chain that comes back to the
        node that evicted it teaches that node what is worth keeping."""
        open_homes = [(s, s.reach) for s in stretches if s.reach and self._store.usable(s.place)]
        if len(open_homes) < 2:
            return open_homes[0][0] if open_homes else None
        (first, one), (second, two) = open_homes
        if one.remembered != two.remembered:
            return first if one.remembered else second
        # A node that has been away looks idle, and must not be sent more than its share for that.
        if not (self._store.steady(first.place) and self._store.steady(second.place)):
            return first
        busier = one.load > BUSIER * two.load + QUIET_BLOCKS * self._block_bytes
        return second if busier else first

    def run_blocks(self) -> int:
        """The same for all writers of one chain, so that they have the same boundaries."""
        if self._after:
            return self._after.run_blocks
        capacities = [s.reach.capacity_bytes for s in self.heads[0] if s.reach]
        share = min(filter(None, capacities), default=MAX_RUN_BYTES * MIN_RUNS_A_NODE)
        fit = min(MAX_RUN_BYTES, share // MIN_RUNS_A_NODE) // self._block_bytes
        return max(MIN_RUN_BLOCKS, min(fit, MAX_RUN_BLOCKS))

    def _missing_at_other_homes(self, path: list[tuple[Stretch, int]], shared: int) -> list[Copy]:
        """A prefix that many chains share is kept at both homes of each of its runs."""
        return [
            Copy(position, stretch.place, other.place)
            for stretch, end in path
            for other in self.heads[stretch.head]
            if other.reach and self._store.usable(other.place)
            for position in range(other.end, min(end, shared))
        ]

    def _missing_stripes(self, places: list[int]) -> list[Copy]:
        return [
            Copy(position, places[position], stripe.place)
            for pieces in self.stripes
            for stripe, end in pieces
            if stripe.reach and self._store.usable(stripe.place)
            for position in range(stripe.end, end)
        ]


def _path(found: list[Stretch], hits: int, shared: int) -> list[tuple[Stretch, int]]:
    """The fewest stretches that cover the hits, each with the position at which it is left. Of two
    homes that hold a shared prefix, the less loaded is read."""
    path: list[tuple[Stretch, int]] = []
    end = hits
    while covering := [s for s in found if s.head < end <= s.end]:
        stretch = min(
            covering, key=lambda s: (s.head, s.reach.load if s.reach and s.head < shared else 0)
        )
        path.append((stretch, end))
        end = stretch.head
    return path[::-1]
