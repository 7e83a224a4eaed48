"""Reads and changes the terms of writes that a node holds. Pure: no I/O and no clock."""

from array import array
from collections.abc import Callable, Iterable, Iterator
from math import inf

from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.published import Published
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import Segment
from kvpact.protocol.expiries import Outlasting
from kvpact.protocol.keeping import Keeping


class Keeper:
    def __init__(
        self, published: Published, in_doubt: Callable[[list[bytes]], Iterable[Segment]]
    ) -> None:
        """`in_doubt` gives the complete writes without a verdict that have any of these blocks."""
        self.on_amend: Callable[[list[bytes], Numbers], None] | None = None  # those that changed
        self._published, self._in_doubt = published, in_doubt
        self._review: Iterator[list[Segment]] | None = None

    def keepings(self, blocks: list[bytes], stamps: Numbers) -> list[Keeping | None]:
        """Of these very writes, in memory, on a disk or in doubt. None for one that is not here.
        A retention counts only while memory or a working drive holds it."""
        found: list[Keeping | None] = [None] * len(blocks)
        for at, segment, start, stop in self._published.exactly(blocks, stamps):
            retained_s = self._published.promised_s(segment, range(start, stop))
            keeping = segment.keeping._replace(retained_s=retained_s)
            found[at : at + stop - start] = [keeping] * (stop - start)
        if None not in found:
            return found
        for at, on_disk in self._published.only_on_disk(blocks, stamps, SHOW_ALL):
            found[at] = on_disk.keeping
        doubted, writes = self.doubted(blocks), zip(blocks, stamps, strict=True)
        return [held or doubted.get(write) for held, write in zip(found, writes, strict=True)]

    def doubted(self, blocks: list[bytes]) -> dict[tuple[bytes, int], Keeping]:
        """The writes of these blocks that have no verdict yet, by id and stamp."""
        return {write: each.keeping for each in self._in_doubt(blocks) for write in each.writes}

    def amend(
        self, blocks: list[bytes], stamps: Numbers, keeping: Keeping, is_promised: bool = False
    ) -> None:
        """Merges the retention and the pair into those of these published writes, the first ones
        first, as far as there is room. `is_promised` is as in `Pins.room_for`."""
        published, below = self._published, self._published.below
        before = self.keepings(blocks, stamps)
        due = [at for at, held in enumerate(before) if held and held.amended(keeping) != held]
        writes = {(blocks[at], stamps[at]): before[at] for at in due}
        if not writes:
            return
        blocks, stamps = [block for block, _ in writes], array("Q", [stamp for _, stamp in writes])
        for at, _, start, stop in published.exactly(blocks, stamps):
            some = slice(at, at + stop - start)
            for segment in published.isolate_exactly(blocks[some], stamps[some]):
                published.amend(segment, segment.keeping.amended(keeping), is_promised)
        if below:
            for gap in published.gaps(blocks, stamps):
                below.amend(blocks, stamps, gap, keeping, is_promised)
        if self.on_amend:
            pairs = zip(self.keepings(blocks, stamps), writes.values(), strict=True)
            if changed := [at for at, (new, old) in enumerate(pairs) if new and new != old]:
                own_stamps = array("Q", [stamps[at] for at in changed])
                self.on_amend([blocks[at] for at in changed], own_stamps)

    def take_back(self) -> bool:
        """Pins some of the blocks whose retention no drive holds any more, as far as there is room.
        True if more may be left."""
        published, below = self._published, self._published.below
        if not self._review:
            if not published.pins.may_lack_some or (below and below.is_starting):
                return False
            self._review, published.pins.may_lack_some = published.scan(), False
        if (segments := next(self._review, None)) is None:
            self._review = None
        for segment in segments or ():
            if segment.is_passed_on and segment.published:
                published.amend(segment, segment.keeping, is_promised=True)
        return True

    def unsaved(self, blocks: list[bytes], stamps: Numbers) -> list[int]:
        """The numbers of the writes whose retention is a drive's alone, and that a kill would
        still undo. That drive hurries to save it."""
        published, below = self._published, self._published.below
        if not (below and below.holds_any(blocks)):
            return []
        left = set(range(len(blocks)))
        for at, segment, start, stop in published.exactly(blocks, stamps):
            if segment.pinned and (segment.entries or not segment.from_disk):
                left.difference_update(range(at, at + stop - start))
        return below.save_terms(blocks, stamps, left) if left else []

    def outlasting(
        self, blocks: list[bytes], expires_s: float, begun_by_s: float = inf
    ) -> list[Outlasting]:
        """All writes of these blocks whose own expiry is later than that, but for those that are
        known to have begun after `begun_by_s`."""
        published, wanted = self._published, set(blocks)
        origins = {
            stamp: segment.origin
            for segment in [*published.all_with(blocks), *self._in_doubt(blocks)]
            if segment.origin.expires_s > expires_s
            for block, stamp in segment.writes
            if block in wanted
        }
        writes = [
            Outlasting(stamp, origin.tenant, origin.expires_s, origin.date_s)
            for stamp, origin in origins.items()
            if origin.written_s <= begun_by_s
        ]
        below = published.below
        for on_disk in below.lasting_writes(blocks, begun_by_s) if below else ():
            if on_disk.keeping.expires_s > expires_s and on_disk.stamp not in origins:
                ends_s = on_disk.expires_s, on_disk.date_s
                writes.append(Outlasting(on_disk.stamp, on_disk.tenant, *ends_s))
        return writes
