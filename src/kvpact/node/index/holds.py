"""The published blocks that open work counts on. Pure: no I/O and no clock.

An offload *holds* the blocks that it has found until its verdict, and a move holds those whose room
it will take once a drive has them. A held segment is the last that the policy offers. So it is
evicted only where the other choice is to fail an offload, or to evict a new block.
"""

from collections.abc import Iterable, Iterator

from kvpact.node.index.listing import Listing
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import Segment, shared_ids


class Holds:
    def __init__(self, listing: Listing) -> None:
        self._listing = listing
        # Segments may be split or removed meanwhile, so these are their ids and stamps.
        self._by_holder: dict[object, list[tuple[bytes, Numbers]]] = {}

    def add(self, holder: object, segments: Iterable[Segment]) -> None:
        writes = self._by_holder.setdefault(holder, [])
        for segment in segments:
            segment.holds += 1
            writes.append((segment.packed_ids, segment.stamps[:]))

    def segments(self, holder: object) -> Iterator[Segment]:
        for packed_ids, stamps in self._by_holder.get(holder, ()):
            found = self._listing.exactly(shared_ids(packed_ids), stamps)
            yield from dict.fromkeys([segment for _, segment, _, _ in found if segment.holds])

    def release(self, holder: object) -> None:
        if holder in self._by_holder:
            for segment in self.segments(holder):
                segment.holds -= 1
            del self._by_holder[holder]
