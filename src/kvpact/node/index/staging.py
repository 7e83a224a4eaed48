"""One offload's writes on a node, from their first slice to their verdict."""

from array import array
from itertools import compress, repeat
from math import inf
from typing import Any

from msgspec import Struct, field
from msgspec.structs import replace

from kvpact.node.eviction.ranking import depth_at
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import MAX_SEGMENT_BLOCKS, Origin, Segment, common_length
from kvpact.protocol import codes
from kvpact.protocol.messages import Offload
from kvpact.protocol.stamps import stamps_from

STAGING_POSITIONS = 4  # what an offload counts for by itself

Abstentions = list[tuple[bytes, int]]
"""Offloads' tags, each with its `Staging.abstained`."""


class Writes(Struct, eq=False, gc=False):
    """Staged writes whose slices have so far come together. Their ids differ.

    Ranks mostly send the same batches. Where one does not, the writes are split.
    """

    tag: bytes  # of their offload
    positions: list[int]
    ids: list[bytes]
    starts: Numbers  # in the arena
    sums: Numbers  # one for each rank of each block
    missing: int  # ranks whose slices have not arrived in full
    begun: int = 0  # ranks whose slices have started to arrive, as bits
    arriving: int = 0  # those of them that are still being copied in, and so hold the space
    order: int = 0  # rises with the writes that become complete; 0 until these do
    entries: Numbers = field(default_factory=lambda: array("Q"))  # in the ledger, once complete


class Staging(Struct, eq=False, gc=False):
    offload: Offload
    origin: Origin
    stamp: int  # of the write at position 0
    heard_s: float  # when a rank last sent, or held, anything of it
    progress_s: float  # when it, or a rival that it waits for, last got further on any node
    patient_until_s: float = inf  # it waits for no rival after this
    writes: dict[int, Writes] = field(default_factory=dict)  # by each of their positions
    # What every rank is told about a position, once one has been: STAGED, HIT, or why it failed.
    answers: dict[int, int] = field(default_factory=dict)
    stamps: dict[int, int] = field(default_factory=dict)  # of the blocks that were a HIT
    originals: dict[int, int] = field(default_factory=dict)  # if it makes copies: their stamps
    earlier: bytes | None = None  # once a rank has named them: the places of its chain, if large
    place: bytes = b""  # the landmark under which its blocks are listed, if their keys are plain
    waits: bool = False  # its last claim here left it in line behind a rival
    beside_rivals: bool = False  # as in `Claim`
    on_link_s: float = 0.0  # for how long it has queued for this node's link, or moved on it
    long_transfer_s: float = -inf  # when it, or a rival that it waits for, last had one under way
    troubled: bool = False  # a rank of it has met a fault, so nobody waits out its transfer
    without_room: set[bytes] = field(default_factory=set)  # blocks that one ahead found none for
    claimed: list[bytes] = field(default_factory=list)  # the blocks that it has lined up for
    any_complete: bool = False  # so the verdict may be `stored`
    taken_at: int = 0  # the policy's `taken_bytes` when a write last became complete
    any_evicted: bool = False
    is_unheard: bool = False  # it was restored, and no rank has spoken of it since
    abstained: int = 0  # ranks that will never report its verdict, as bits
    senders: dict[int, Any] = field(default_factory=dict)  # each rank's link, for the node's use
    closed: bool = False

    def answer(self, positions: list[int], code: int) -> None:
        self.answers.update(dict.fromkeys(positions, code))

    def hit_stamps(self, positions: list[int]) -> bytes:
        """As in an answer: the held write's stamp at each HIT, and otherwise 0."""
        if not self.stamps:
            return bytes(8 * len(positions))
        return array("Q", map(self.stamps.get, positions, repeat(0))).tobytes()

    def stamps_at(self, positions: list[int]) -> Numbers:
        """Of its own writes."""
        stamps = stamps_from(self.stamp, positions)
        return array("Q", map(self.originals.get, positions, stamps)) if self.originals else stamps

    def distinct_writes(self) -> list[Writes]:
        return list(dict.fromkeys(self.writes.values()))

    def align(self, writes: Writes, positions: list[int], ids: list[bytes]) -> Writes | None:
        """The part of `writes` with which this batch begins. None if it names another block."""
        start = writes.positions.index(positions[0])
        count = min(
            common_length(writes.positions[start:], positions),
            common_length(writes.ids[start:], ids),
        )
        if not count:
            return None
        if start + count < len(writes.ids):
            self._split(writes, start + count)
        return self._split(writes, start) if start else writes

    def _split(self, head: Writes, at: int) -> Writes:
        assert not head.order
        sums_at = at * self.origin.ranks
        tail = replace(
            head,
            positions=head.positions[at:],
            ids=head.ids[at:],
            starts=head.starts[at:],
            sums=head.sums[sums_at:],
        )
        head.positions, head.ids = head.positions[:at], head.ids[:at]
        head.starts, head.sums = head.starts[:at], head.sums[:sums_at]
        self.writes.update(dict.fromkeys(tail.positions, tail))
        return tail

    def evict(self, writes: Writes, count: int) -> Writes:
        """Take the first `count` out of these writes, and return them."""
        gone = self.select(writes, [at < count for at in range(len(writes.ids))])
        writes.positions, writes.ids = writes.positions[count:], writes.ids[count:]
        writes.starts, writes.sums = writes.starts[count:], writes.sums[len(gone.sums) :]
        writes.entries = writes.entries[count:]
        for position in gone.positions:
            del self.writes[position]
        self.answer(gone.positions, codes.STORE_FULL)
        self.any_evicted = True
        return gone

    def select(self, writes: Writes, chosen: list[bool]) -> Writes:
        ranks = self.origin.ranks
        return replace(
            writes,
            positions=list(compress(writes.positions, chosen)),
            ids=list(compress(writes.ids, chosen)),
            starts=array("Q", compress(writes.starts, chosen)),
            sums=array("Q", [s for at, s in enumerate(writes.sums) if chosen[at // ranks]]),
            entries=array("Q", compress(writes.entries, chosen)),
        )

    def segment(self, writes: Writes) -> Segment:
        ids, stamps = b"".join(writes.ids), self.stamps_at(writes.positions)
        segment = Segment(self.origin, ids, writes.starts, stamps, writes.sums, writes.entries)
        segment.depth, segment.place = depth_at(writes.positions[0]), self.place
        return segment

    def segments(self, stored: list[Writes]) -> list[Segment]:
        """The writes in the order of their chain, joined into few segments. Their ids differ."""
        segments: list[Segment] = []
        for segment in map(self.segment, sorted(stored, key=lambda writes: writes.positions[0])):
            if segments and segments[-1].count + segment.count <= MAX_SEGMENT_BLOCKS:
                segments[-1].extend(segment)
            else:
                segments.append(segment)
        return segments

    def whole_writes(self, saved: Segment, positions: list[int], order: int) -> Writes:
        """For writes that became complete before a restart, or on another node."""
        writes = Writes(self.offload.tag, positions, saved.ids, saved.starts, saved.sums, 0)
        writes.begun, writes.order = (1 << self.origin.ranks) - 1, order
        writes.entries = saved.entries
        return writes

    @property
    def positions(self) -> int:
        """What it counts for against the limits on the node's own memory."""
        return STAGING_POSITIONS + len(self.answers)
