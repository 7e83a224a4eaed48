"""What a node has of some blocks, published or in doubt. Pure: no I/O and no clock.

An exact key exists only for a `stored` write, so its holder is served one in doubt. Nobody else is.
`index.py` has how writes come to be either.
"""

from array import array
from collections import ChainMap, OrderedDict
from collections.abc import Container, Iterator
from itertools import chain, compress
from operator import itemgetter

from kvpact.node.index.claims import Claims
from kvpact.node.index.hiding import SHOW_ALL, Described, Hiding
from kvpact.node.index.listing import Stretch, stamps_in
from kvpact.node.index.orphans import Orphans
from kvpact.node.index.published import Published
from kvpact.node.index.staging import Staging
from kvpact.node.index.writes import Writes
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import Segment
from kvpact.protocol import codes
from kvpact.protocol.copies import Unsettled
from kvpact.protocol.debts import with_names
from kvpact.protocol.messages import HELD, PENDING

_HOLDINGS = b"".join(
    {codes.HIT: HELD, codes.RIVAL_WRITE: PENDING}.get(c, b"\0") for c in range(256)
)
_HIT, _ABSENT = codes.whole(codes.HIT), codes.whole(codes.ABSENT)


def _is_second(staging: Staging) -> bool:
    return bool(staging.origin.pair and staging.originals)


class Finder:
    def __init__(self, published: Published) -> None:
        self.published = published
        self.order = 0  # of the writes that last became complete
        self._in_doubt: dict[bytes, tuple[Writes, ...]] = {}  # complete writes, oldest first
        self._stagings: OrderedDict[bytes, Staging] = OrderedDict()  # the longest silent first
        self._orphans = Orphans()  # which are not among `_stagings`
        self._by_tag = ChainMap(self._stagings, self._orphans.by_tag)
        self._claims = Claims(self.published, self._in_doubt, self._by_tag)

    def staged_blocks(self) -> Iterator[list[bytes]]:
        """Of each offload that awaits its verdict. The index may change between two steps."""
        for staging in list(self._by_tag.values()):
            yield [block for writes in staging.distinct_writes() for block in writes.ids]

    def staged_stamps(self) -> Iterator[Numbers]:
        """As `staged_blocks`."""
        for staging in list(self._by_tag.values()):
            yield staging.stamps_at(list(staging.writes))

    def ids_named(self, names: list[bytes]) -> list[bytes]:
        """As `Listing.ids_named`, with the writes in doubt."""
        found = self.published.ids_named(names) + with_names(self._in_doubt, names)
        return list(dict.fromkeys(found))

    def find(
        self,
        blocks: list[bytes],
        order: int,
        wanted: "Numbers | None",
        hiding: Hiding | None,
    ) -> tuple[bytes, list[Stretch]]:
        """For a reader that arrived when `self.order` was `order`: a code a block, and the hits.
        `wanted` has for each the stamp of the one write that will do, or 0 for any."""
        published, in_doubt = self.published, self._in_doubt
        found = published.shown(blocks, wanted, hiding)
        if len(found) == 1 and found[0][3] - found[0][2] == len(blocks):
            return _HIT * len(blocks), found
        outcome = bytearray(_ABSENT * len(blocks))
        for at, _, start, stop in found:
            outcome[at : at + stop - start] = _HIT * (stop - start)
        if in_doubt and not in_doubt.keys().isdisjoint(blocks):
            segments: dict[Writes, Segment] = {}
            for at, block in enumerate(blocks):
                if outcome[at] == codes.HIT or block not in in_doubt:
                    continue
                if not (wanted and wanted[at]):
                    if any(self._is_awaited(writes, order) for writes in in_doubt[block]):
                        outcome[at] = codes.RIVAL_WRITE
                elif segment := self._in_doubt_with(block, wanted[at], segments):
                    if hiding and hiding.hides(block, segment.origin, wanted[at]):
                        continue
                    start, outcome[at] = segment.ids.index(block), codes.HIT
                    found.append((at, segment, start, start + 1))
            found.sort(key=itemgetter(0))
        return bytes(outcome), found

    def look_up(
        self,
        blocks: list[bytes],
        order: int,
        wanted: "Numbers | None",
        hiding: Hiding | None,
    ) -> tuple[bytes, Numbers]:
        """As `find`, but blocks on disks are hits too, and it gives each one's stamp, or 0."""
        found, stretches = self.find(blocks, order, wanted, hiding)
        outcome, stamps = bytearray(found), stamps_in(stretches, len(blocks))
        if found.count(codes.HIT) < len(blocks):
            for at, write in self.published.only_on_disk(blocks, wanted, hiding):
                outcome[at], stamps[at] = codes.HIT, write.stamp
        return bytes(outcome), stamps

    def may_serve_any(self, blocks: list[bytes]) -> bool:
        """False only if every read of these would miss."""
        return not self._claims.none_written(blocks)

    def awaited(self, blocks: list[bytes], order: int, hiding: Hiding | None) -> list[Staging]:
        """The offloads whose verdicts may turn a miss of that reader's into a hit."""
        if not (doubted := list(self._in_doubt.keys() & blocks)):
            return []
        gaps = self.published.not_shown(doubted, None, hiding)
        missing = [doubted[at] for gap in gaps for at in gap]
        doubts = {writes for block in missing for writes in self._in_doubt[block]}
        tags = sorted({writes.tag for writes in doubts if self._is_awaited(writes, order)})
        return [self._stagings[tag] for tag in tags]

    def holdings(
        self,
        blocks: list[bytes],
        order: int,
        arriving: Container[bytes],
        hiding: Hiding | None,
    ) -> tuple[bytes, set[bytes]]:
        """As `Reach.held`, and the tags of all offloads that are writing these blocks. One that is
        still `arriving` cannot have been agreed, so its blocks are not PENDING."""
        if self._claims.all_unknown(blocks):  # as in at least one of a run's two homes
            return bytes(len(blocks)), set()
        in_doubt = self._in_doubt
        held = self.look_up(blocks, order, None, hiding)[0].translate(_HOLDINGS)
        tags = {rival.offload.tag for rival in self._claims.writers(blocks)}
        tags = {tag for tag in tags if tag in self._stagings}
        if PENDING in held and any(tag in arriving for tag in tags):
            arrived = {tag for tag in tags if tag not in arriving}
            held = bytes(
                0 if code == PENDING[0] and arrived.isdisjoint(w.tag for w in in_doubt[b]) else code
                for b, code in zip(blocks, held, strict=True)
            )
        return held, tags

    def lacks(
        self, origin: Described, blocks: list[bytes], stamps: Numbers, in_doubt: bool
    ) -> list[bool]:
        """For each write of another node's: whether it is not here, and has not ended. One that is
        in doubt here counts as here only if it is `in_doubt` there too."""
        published = self.published
        if in_doubt:
            held = [
                code == codes.HIT for code in self.find(blocks, self.order, stamps, SHOW_ALL)[0]
            ]
        else:
            held = published.has(blocks, stamps)
        return [
            not (is_held or published.lifetimes.has_ended(origin, (stamps[at],)))
            for at, is_held in enumerate(held)
        ]

    def unsettled(self) -> set[bytes]:
        """The blocks with a write that has been granted or has begun, and is neither an orphan's
        nor a second copy."""
        stagings = [s for s in self._stagings.values() if not _is_second(s)]
        begun = {block for each in stagings for w in each.distinct_writes() for block in w.ids}
        return begun.union(self._claims.lined_up)

    @property
    def has_unsettled_seconds(self) -> bool:
        return any(map(_is_second, self._stagings.values()))

    def orphaned(self) -> Iterator[tuple[list[bytes], Numbers]]:
        """The ids and stamps of all orphans' writes that can still be found."""
        has_ended = self.published.lifetimes.has_ended
        for orphan in self._orphans.by_tag.values():
            for writes in orphan.distinct_writes():
                ids, stamps = writes.ids, orphan.stamps_at(writes.positions)
                if has_ended(origin := orphan.origin_of(writes), stamps):
                    left = [not has_ended(origin, (stamp,)) for stamp in stamps]
                    ids, stamps = list(compress(ids, left)), array("Q", compress(stamps, left))
                if ids:
                    yield ids, stamps

    def scan_doubts(self) -> Iterator[list[Segment]]:
        """As `Listing.scan`, for the writes in doubt. Each holds only until the next step."""
        for writes in dict.fromkeys(chain.from_iterable(self._in_doubt.values())):
            if writes.ids and writes in self._in_doubt.get(writes.ids[0], ()):
                yield [self._by_tag[writes.tag].segment(writes)]

    def doubt_about(self, segment: Segment, start: int, stop: int) -> Unsettled | None:
        """For blocks that `find` has just given. None if they are published."""
        for writes in self._in_doubt.get(segment.first_id, ()):
            if writes.starts[0] == segment.starts[0]:
                positions = array("H", writes.positions[start:stop]).tobytes()
                return Unsettled(writes.tag, self._by_tag[writes.tag].offload.count, positions)
        return None

    def promise_retention(self, blocks: list[bytes], stamps: Numbers) -> None:
        """A caller is told of that of these writes in doubt."""
        for writes in self._doubts_with(blocks, stamps):
            writes.is_promised = True

    def forgo_retention(self, blocks: list[bytes], stamps: Numbers) -> None:
        """That of these writes in doubt and of all that came with them, unless it is promised."""
        for writes in self._doubts_with(blocks, stamps):
            if writes.retained_s and not writes.is_promised:
                origin = self._by_tag[writes.tag].origin
                self.published.pins.release(origin, writes.retained_s, len(writes.ids))
                writes.retained_s = 0.0

    def _doubts_with(self, blocks: list[bytes], stamps: Numbers) -> list[Writes]:
        doubts = dict.fromkeys(w for block in blocks for w in self._in_doubt.get(block, ()))
        wanted, by_tag = set(stamps), self._by_tag
        return [w for w in doubts if not wanted.isdisjoint(by_tag[w.tag].stamps_at(w.positions))]

    def _is_awaited(self, writes: Writes, order: int) -> bool:
        """Nobody waits for an orphan, nor for a write that became complete after the question."""
        return writes.order <= order and writes.tag in self._stagings

    def _in_doubt_with(
        self, block: bytes, stamp: int, segments: dict[Writes, Segment]
    ) -> Segment | None:
        """An unlisted segment with that write. `segments` has those that were made so far."""
        for writes in self._in_doubt[block]:
            if self.published.lifetimes.has_ended(
                self._by_tag[writes.tag].origin_of(writes), (stamp,)
            ):
                continue
            if writes not in segments:
                segments[writes] = self._by_tag[writes.tag].segment(writes)
            if segments[writes].stamps[writes.ids.index(block)] == stamp:
                return segments[writes]
        return None

    def _segments_in_doubt(self, blocks: list[bytes]) -> list[Segment]:
        doubts = dict.fromkeys(w for block in blocks for w in self._in_doubt.get(block, ()))
        return [self._by_tag[writes.tag].segment(writes) for writes in doubts]
