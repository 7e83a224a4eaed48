"""An executor's private copies of hot slices.

A copy needs no invalidation. Every reload still asks the block's node, and a copy is used only if
the node's answer names its write. It is then checked in the slot against its writer's checksum,
like a slice from the wire.
"""

from array import array
from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass
from weakref import WeakSet

from kvpact.backends.base import Slots
from kvpact.wire._pump import gather, scatter

COPIES_BYTES = 8 << 20
MAX_COPIES = 256
IDLE_S = 2.0  # a copy in use stays, or more hot blocks than copies would push each other out


@dataclass(eq=False)
class Copy:
    block: bytes
    stamp: int
    sum: int  # as its writer made it
    data: bytes
    used_s: float


class Copies:
    def __init__(self, slots: Slots) -> None:
        self._limit = min(COPIES_BYTES // slots.slice_bytes, MAX_COPIES)
        self._by_block: OrderedDict[bytes, Copy] = OrderedDict()  # least recently used first
        self._alive: WeakSet[Copy] = WeakSet()  # also those that only a request still holds

    def of(self, blocks: Sequence[bytes]) -> dict[int, Copy]:
        """By stamp. They stay whole while the caller holds them."""
        copies = self._by_block
        return {copies[block].stamp: copies[block] for block in copies.keys() & blocks}

    def keep(
        self, block: bytes, stamp: int, checksum: int, slots: Slots, slot: int, now: float
    ) -> None:
        """Copy a slice that has just passed its check, if there is room."""
        copies = self._by_block
        if block in copies:
            del copies[block]
        elif len(copies) >= self._limit > 0 and now - next(iter(copies.values())).used_s > IDLE_S:
            copies.popitem(last=False)
        if len(self._alive) < self._limit:
            data = gather(slots.region.view, slots.extents([slot]), slots.slice_bytes)
            copies[block] = Copy(block, stamp, checksum, data, now)
            self._alive.add(copies[block])

    def restore(self, copy: Copy, slots: Slots, slot: int, salt: int, now: float) -> bool:
        """Fill the slot. False if it then fails its check, which is the end of the copy."""
        payload = slots.payload([slot], array("Q", [copy.sum]))
        scatter(payload.region.view, payload.extents, memoryview(copy.data))
        payload.mix_checksums()
        good = payload.sums[0] == salt
        if self._by_block.get(copy.block) is copy:
            del self._by_block[copy.block]
            if good:
                self._by_block[copy.block], copy.used_s = copy, now
        return good
