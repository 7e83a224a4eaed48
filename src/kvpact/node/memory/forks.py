"""Where chains part, and which prefixes many of them share. Pure: no I/O and no clock.

A walk that stops after a block shows one way in which chains go on from there. At the second way
the block becomes a fork point, and stays one for as long as it is stored: writers start a new run
only after a fork point, and walkers look for one after each, so neither can miss the other.

All that is remembered about a block is one small `Branches`, which goes when the block does. So
the node at the run's other home keeps a *mark* of each fork point, though it lacks the block.
"""

from collections import OrderedDict
from collections.abc import Iterator
from math import exp, inf

from msgspec import Struct, field

from kvpact.protocol.messages import SUCCESSOR_BYTES, Reach

ENDS_TO_FORK = 3  # walks whose chain ends at the block; one agent may well repeat its request
SHARED_CHAINS = 8  # different ones that have passed a fork point ...
SHARED_WINDOW_S = 20.0  # ... in this time make the prefix a shared one
VIRAL_SHARE = 0.05  # of the node's recent walks
VIRAL_WALKS = 8.0  # and at least this many, so that nothing is viral on an idle node
RECENT_S = 5.0  # a walk's weight falls to 1/e in this time
# The least time between two copies. The first waits as long, so a short-lived prompt gets none.
COPY_GAP_S = 1.0
VIRAL_COPY_GAP_S = COPY_GAP_S / 8  # each such copy serves only one group of many
MAX_MARKS = 1 << 15  # about 5 MB
MAX_ABSENT = 1 << 13  # about 4 MB
HOT_TIER = 4  # a block that has twice come back promptly


def successor(successors: bytes, number: int) -> bytes | None:
    """What stands for the block after a walk's block with this number. None at the chain's end."""
    found = successors[(number - 1) * SUCCESSOR_BYTES : number * SUCCESSOR_BYTES]
    return found if any(found) else None


class Recent(Struct, gc=False):
    """A sum in which each amount fades with its age."""

    total: float = 0.0
    at_s: float = 0.0

    def add(self, amount: float, now: float) -> float:
        self.total = self.total * exp(min(self.at_s - now, 0) / RECENT_S) + amount
        self.at_s = now
        return self.total


class Branches(Struct, gc=False):
    """How chains have gone on after one block."""

    is_fork: bool = False  # never goes back to False
    ends: int = 0
    # When each next block was last asked for, the oldest first. At most SHARED_CHAINS.
    next_ids: dict[bytes, float] = field(default_factory=dict)
    walks: Recent | None = None  # that have passed it since it became a fork point
    copy_due_s: float = inf
    has_lasted: bool = False  # until its first copy was due. Only then can it be viral

    def stopped(self, next_id: bytes | None, now: float) -> None:
        """Of a walk's blocks, this is the last that the node holds. `next_id` stands for the block
        after it, which may belong on another node, and is None if the chain ends here."""
        if next_id is None:
            self.ends += 1
        else:
            self._followed_by(next_id, now)
        ways = len(self.next_ids) + self.ends
        self.is_fork |= len(self.next_ids) > 1 or ways >= ENDS_TO_FORK

    def _followed_by(self, next_id: bytes, now: float) -> None:
        next_ids = self.next_ids
        next_ids.pop(next_id, None)
        next_ids[next_id] = now
        if len(next_ids) > SHARED_CHAINS:
            del next_ids[next(iter(next_ids))]

    def passed(self, next_id: bytes | None, now: float) -> float:
        """A walk came to this fork point. Returns how many have lately."""
        if next_id is not None:
            self._followed_by(next_id, now)
        self.walks = self.walks or Recent()
        return self.walks.add(1, now)

    def is_shared(self, now: float) -> bool:
        asked_s = self.next_ids.values()
        return len(asked_s) == SHARED_CHAINS and now - next(iter(asked_s)) < SHARED_WINDOW_S


class Marks:
    """A walk that passes the fork point brings a lost one back; so does `serve/fork_points.py`."""

    def __init__(self) -> None:
        self._blocks = OrderedDict[bytes, None]()  # the last to be met is last

    def __iter__(self) -> Iterator[bytes]:
        return iter(self._blocks)

    def add(self, block: bytes) -> None:
        self._blocks[block] = None
        if len(self._blocks) > MAX_MARKS:
            self._blocks.popitem(last=False)

    def peek(self, blocks: list[bytes]) -> list[int]:
        """As `Reach.marks`."""
        marked = list(filter(self._blocks.__contains__, blocks))
        return sorted([blocks.index(block) + 1 for block in marked]) if marked else []

    def among(self, blocks: list[bytes]) -> list[int]:
        """The same, and they count as met."""
        numbers = self.peek(blocks) if self._blocks else []
        for number in numbers:
            self._blocks.move_to_end(blocks[number - 1])
        return numbers


class AbsentBranches:
    """Of blocks that are only on a disk. That knows which are fork points, and no more."""

    def __init__(self) -> None:
        self.by_block = OrderedDict[bytes, Branches]()  # the last to be met is last

    def put(self, block: bytes, branches: Branches) -> Branches:
        self.by_block[block] = branches
        if len(self.by_block) > MAX_ABSENT:
            self.by_block.popitem(last=False)
        return branches

    def of(self, block: bytes) -> Branches:
        return self.put(block, self.by_block.pop(block, Branches()))


class Walks:
    """One node's walks."""

    def __init__(self) -> None:
        self._recent = Recent()
        self._hot_due_s = -inf

    def is_hot(self, tier: int, now: float) -> bool:
        """As `Reach.hot`. A copy costs a busy link one more read, so few walkers may make one."""
        if tier < HOT_TIER or now < self._hot_due_s:
            return False
        self._hot_due_s = now + COPY_GAP_S
        return True

    def reach(
        self, held: bytes, successors: bytes, forks: list[tuple[int, Branches]], now: float
    ) -> Reach:
        """Count a walk that passed these fork points, each with its number among the blocks."""
        recent_walks = self._recent.add(1, now)
        if not forks:
            return Reach(0, held)
        reach = Reach(0, held, [count for count, _ in forks])
        viral_walks = max(recent_walks * VIRAL_SHARE, VIRAL_WALKS)
        longest_shared = None
        for count, branches in forks:
            walks = branches.passed(successor(successors, count), now)
            if branches.is_shared(now):
                reach.shared, longest_shared = count, branches
                if walks >= viral_walks:
                    reach.viral = count
        if longest_shared:
            reach.copy = now >= longest_shared.copy_due_s
            if reach.copy and reach.viral:
                longest_shared.copy_due_s = now + VIRAL_COPY_GAP_S
            elif reach.copy or longest_shared.copy_due_s == inf:
                longest_shared.copy_due_s = now + COPY_GAP_S
            longest_shared.has_lasted |= reach.copy
            reach.viral *= longest_shared.has_lasted
        return reach
