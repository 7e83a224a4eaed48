"""The unit in which a node keeps published blocks, and what it asks of persistence.

Blocks that arrive together are mostly read, and evicted, together. So the node decides once for
all of them, and splits them only where something sets them apart.
"""

from array import array
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import compress
from math import inf
from mmap import mmap
from operator import ne
from typing import NamedTuple, Protocol

from msgspec import Struct, field
from msgspec.structs import replace

from kvpact.keys.identity import ID_BYTES, split_ids
from kvpact.node.memory._native import untrack
from kvpact.node.memory.arena import Arena, Lengths, Numbers, footprint
from kvpact.node.memory.forks import Branches
from kvpact.protocol.keeping import Keeping
from kvpact.sizes import ALL_PLAIN

MAX_SEGMENT_BLOCKS = 256
RECENT_BATCHES = 32
NO_IDENTITY = bytes(ID_BYTES)


def block_sizes(sizes: Numbers, slices: int) -> list[int]:
    """The stored bytes of each block, from the sizes of its slices."""
    return list(map(sum, zip(*[iter(sizes)] * slices, strict=True)))


@lru_cache(RECENT_BATCHES)
def shared_ids(packed: bytes) -> list[bytes]:
    """The ids one by one. A batch's walk, all its ranks and its publication share one list, which
    nothing may change."""
    return split_ids(packed)


class Origin(NamedTuple):
    """What all the blocks of one offload have in common."""

    generation: bytes
    identity: bytes
    size: int  # of a plain block, in bytes
    ranks: int
    written_s: float  # when the offload began here, in Unix time
    # Its terms. Stored formats leave them out while they are as here.
    tenant: bytes = b""
    era: int = 0  # the tenant's. It has 32 bits, like the next
    pair: int = 0  # as in `Terms`
    expires_s: float = inf  # in Unix time, by this node's clock
    date_s: float = inf  # the store's date at which it ends. No write of release 0.11 has one
    key_id: int = 0  # of the key that encrypts it, if that is known. It has 64 bits


_NO_TERMS = tuple(Origin._field_defaults.values())


class Period(Struct, eq=False, gc=False):
    """A stretch of a node's uses of blocks, as `lru.py` counts them."""

    held_bytes: int = 0  # of the blocks last used in it; 0 once an LRU would have dropped them


class Segment(Struct, eq=False, gc=False):
    """Published blocks of one offload, in the order of their chain. Never empty."""

    origin: Origin
    packed_ids: bytes  # end to end
    starts: Numbers  # in the arena
    stamps: Numbers  # name the writes
    sums: Numbers  # `ranks` checksums for each block
    entries: Numbers = field(default_factory=lambda: array("Q"))  # in the ledger, if there is one
    # A block is its slices' stored bytes, end to end. A slice is *coded* if it has fewer of those
    # than plain ones. Unless some slice here is, both of these are empty.
    sizes: Numbers = ALL_PLAIN  # `ranks` for each block
    footprints: Numbers = ALL_PLAIN  # of each block, in the arena
    retained_s: float = 0.0  # it is not evicted before this Unix time
    is_passed_on: bool = False  # a drive has taken that promise over
    branches: Branches | None = None  # of the last block
    place: bytes = b""  # of the run under which it is listed
    published: bool = True  # False once it has gone
    superseded: bool = False  # the node got later writes of these, so only exact keys find them
    on_disk: bool = False  # when it was last looked for there. Only a hint
    checked_at: int = -1  # when that was, as the disks' writer counts
    from_disk: bool = False  # it was read from there, and so has no `entries`
    unserved: bool = False  # since it was read

    # The eviction policy's own.
    tier: int = 0
    sightings: int = 1  # how often its blocks were wanted
    passed_at: int = 0  # the policy's `passed_bytes` at its last use
    depth: int = 0
    use_number: int = 0  # rises with each use of any segment
    used_at: int = 0
    published_at: int = 0
    taken_at: int = 0
    walks: int = 0  # that have counted as a use, so the reloads that follow them must not
    period: Period | None = None
    sheltered: bool = False
    pinned: bool = False  # see `pins.py`
    holds: int = 0  # see `holds.py`
    costly: bool = False  # it takes more than its share of the node's lists, or of the ledger
    ahead: "Segment | None" = None  # its neighbours in its queue
    behind: "Segment | None" = None
    older: "Segment | None" = None  # and those in its tenant's
    newer: "Segment | None" = None

    def __repr__(self) -> str:
        """The default would print its whole queue."""
        return f"<Segment of {self.count} blocks from {self.first_id.hex()}>"

    @property
    def count(self) -> int:
        return len(self.starts)

    @property
    def ids(self) -> list[bytes]:
        return shared_ids(self.packed_ids)

    @property
    def writes(self) -> Iterator[tuple[bytes, int]]:
        """Each block's id and stamp."""
        return zip(self.ids, self.stamps, strict=True)

    @property
    def first_id(self) -> bytes:
        return self.packed_ids[:ID_BYTES]

    @property
    def last_id(self) -> bytes:
        return self.packed_ids[-ID_BYTES:]

    @property
    def total_bytes(self) -> int:
        return sum(self.footprints) or len(self.starts) * footprint(self.origin.size)

    @property
    def lengths(self) -> Lengths:
        return self.footprints or self.origin.size

    @property
    def stored_bytes(self) -> int:
        return sum(self.sizes) or len(self.starts) * self.origin.size

    def stored_sizes(self, start: int, stop: int) -> list[int]:
        """Of each of these blocks."""
        if not self.sizes:
            return [self.origin.size] * (stop - start)
        ranks = self.origin.ranks
        return block_sizes(self.sizes[start * ranks : stop * ranks], ranks)

    @property
    def is_fork(self) -> bool:
        """Whether its last block is a fork point."""
        return self.branches is not None and self.branches.is_fork

    @property
    def has_terms(self) -> bool:
        return self.retained_s > 0 or self.origin[-len(_NO_TERMS) :] != _NO_TERMS

    @property
    def keeping(self) -> Keeping:
        origin = self.origin
        return Keeping(origin.expires_s, self.retained_s, origin.pair, origin.date_s)

    def untrack(self) -> None:
        untrack(self.origin, self.starts, self.stamps, self.sums, self.entries)
        if self.sizes:
            untrack(self.sizes, self.footprints)

    def split(self, at: int) -> "Segment":
        """Keep the first `at` blocks, and return the others."""
        assert 0 < at < len(self.starts)
        sums_at = at * self.origin.ranks
        tail = replace(
            self,
            packed_ids=self.packed_ids[at * ID_BYTES :],
            starts=self.starts[at:],
            stamps=self.stamps[at:],
            sums=self.sums[sums_at:],
            entries=self.entries[at:],
        )
        self.packed_ids = self.packed_ids[: at * ID_BYTES]
        self.starts, self.stamps = self.starts[:at], self.stamps[:at]
        self.sums, self.entries, self.branches = self.sums[:sums_at], self.entries[:at], None
        if self.sizes:
            self.sizes, tail.sizes = self.sizes[:sums_at], self.sizes[sums_at:]
            self.footprints, tail.footprints = self.footprints[:at], self.footprints[at:]
        return tail

    def extend(self, other: "Segment") -> None:
        """Take in the blocks of another, which follow its own in the same offload."""
        assert bool(self.sizes) == bool(other.sizes)
        # Not in place: whoever was told of these writes may have kept their columns.
        if other.sizes:
            self.sizes = self.sizes + other.sizes
            self.footprints = self.footprints + other.footprints
        self.packed_ids += other.packed_ids
        self.starts, self.stamps = self.starts + other.starts, self.stamps + other.stamps
        self.sums, self.entries = self.sums + other.sums, self.entries + other.entries

    def reorder(self, order: list[int]) -> None:
        """Its blocks are from now on those that had these numbers."""

        def of(column: Numbers) -> Numbers:
            width = len(column) // len(order)
            parts = [column[at * width : (at + 1) * width] for at in order]
            return array(column.typecode, b"".join(parts))

        self.packed_ids = b"".join(map(self.ids.__getitem__, order))
        self.starts, self.stamps = of(self.starts), of(self.stamps)
        self.sums, self.entries = of(self.sums), of(self.entries)
        if self.sizes:
            self.sizes, self.footprints = of(self.sizes), of(self.footprints)


class Doubt(NamedTuple):
    """What a node must know of complete writes, to apply their verdict after a restart."""

    tag: bytes
    order: int
    keys: int  # of the whole offload


class Persistence(Protocol):
    """Remembers the published and the complete writes across a restart. Each call has taken effect
    for good by the time it returns."""

    @property
    def is_mostly_in_doubt(self) -> bool:
        """Whether writes without a verdict have over half of its room."""

    def list_blocks(self, saved: "Saved", hints: mmap, arena: Arena) -> None:
        """Take each saved block's space, and fill the hints of `unread.py`. That is quick, while
        making segments is not."""

    def read(self, record: int, arena: Arena) -> list[Segment]:
        """The segments of a saved record, in the order of their chain. Only once for each."""

    def read_doubts(self, saved: "Saved", arena: Arena) -> Iterator[tuple[Doubt, Segment]]:
        """The writes that had no verdict. Takes their space."""

    def add(self, segment: Segment, doubt: Doubt, arena: Arena) -> "Numbers | None":
        """An entry for each block, all of them in doubt. None if there is no room."""

    def amend(self, segment: Segment, arena: Arena) -> bool:
        """Save a published segment's terms, which gives it new entries. False if there is no room,
        and then some of its blocks may have the new terms."""

    def grow(self) -> bool:
        """Make more room, at a cost in memory. False if it cannot."""

    def publish(self, entries: Numbers) -> None:
        """The writes that were added with these, and were not `stored`, must have been removed."""

    def remove(self, entries: Numbers) -> None:
        """Those in doubt may be removed twice."""

    def mark_fork(self, entry: int) -> None: ...


class Saved(NamedTuple):
    """What persistence gives back at a start."""

    records: Numbers  # the oldest first
    blocks: int
    oldest_s: float  # when the first of them was written
    doubts: Sequence[int] = ()  # the records of writes that had no verdict
    may_be_stale: bool = False  # as `disk/stale.py` says


def common_length(one: Sequence[object], other: Sequence[object]) -> int:
    """How many leading items are equal."""
    if one == other:
        return len(one)
    return next(compress(range(len(one)), map(ne, one, other)), min(len(one), len(other)))
