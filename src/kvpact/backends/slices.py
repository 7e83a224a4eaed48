"""Where an executor's slices lie: in its ranks' pools, and in their blocks."""

from array import array
from collections.abc import Sequence
from functools import cached_property
from itertools import pairwise

from msgspec import Struct

from kvpact.backends.positions import pick_from_each
from kvpact.backends.protection import UNPROTECTED, Protection
from kvpact.memory import Region
from kvpact.net.transfer import Binding, Payload, Regions, pack_spans
from kvpact.protocol.messages import Part

Span = tuple[int, int, int]


def cut(spans: Sequence[Span], count: int) -> tuple[list[Span], list[Span]]:
    """The spans of a slice's first `count` bytes, and those of the rest."""
    front, back = [], []
    for at, length, step in spans:
        taken = min(length, count)
        count -= taken
        if taken:
            front.append((at, taken, step))
        if taken < length:
            back.append((at + taken, length - taken, step))
    return front, back


class Slots:
    """One rank's memory, in equal slots."""

    def __init__(self, region: Region, spans: Sequence[Span]) -> None:
        self.region = region
        self.spans = spans
        self.slice_bytes = sum(length for _, length, _ in spans)
        self.packed_spans = pack_spans(spans)

    def by_shard(self, count: int) -> "list[Slots]":
        """The same memory as so many pools, each with an equal part of every slot."""
        pools, rest = [], self.spans
        for _ in range(count):
            own, rest = cut(rest, self.slice_bytes // count)
            pools.append(Slots(self.region, own))
        return pools

    def payload(self, slots: Sequence[int], sums: "array[int]") -> Payload:
        return Payload(self.region, (self.packed_spans, slots), self.slice_bytes, sums, True)


class Pools:
    """The memory for each slice of a `Part`. It serves many tasks."""

    def __init__(
        self,
        part: Part,
        pools: Sequence[Slots],
        counts: bool = False,
        protection: Protection = UNPROTECTED,
    ) -> None:
        """`counts` is as in `Get`."""
        assert len(pools) == len(part.ranks)
        self.part, self.each, self.counts = part, pools, counts
        self.protection = protection
        self.block_bytes = part.size
        self.span_count = sum(len(pool.spans) for pool in pools)
        self.packed_spans = [pool.packed_spans for pool in pools]
        self._sections: dict[tuple[int, int], Pools] = {}

    @cached_property
    def regions(self) -> Regions:
        return Regions([pool.region for pool in self.each])

    def binding(self, ids: bytes, stamps: Sequence[int]) -> Binding | None:
        """For its slices of these writes. None unless they are encrypted."""
        if not (keyring := self.protection.keyring):
            return None
        return Binding(keyring.packed, ids, array("Q", stamps).tobytes(), bytes(self.part.ranks))

    def section(self, start: int, stop: int) -> "Pools":
        if (start, stop) not in self._sections:
            part, some = self.part, slice(start, stop)
            part = Part(part.ranks[some], part.offsets[some], part.slice_bytes)
            counts = self.counts and not start
            self._sections[start, stop] = Pools(part, self.each[some], counts, self.protection)
        return self._sections[start, stop]


class Slices(Struct, frozen=True, gc=False):
    """What one task moves."""

    pools: Pools
    slots: Sequence[Sequence[int]]  # for each pool, a slot for each of the task's blocks

    def payload(self, positions: Sequence[int], sums: "array[int]") -> Payload:
        pools, slots = self.pools, self.slots
        if len(positions) < len(slots[0]):
            slots = pick_from_each(slots, positions)
        extents = tuple(zip(pools.packed_spans, slots, strict=True))
        return Payload(pools.regions, extents, pools.part.slice_bytes, sums, True)

    def divided(self, count: int) -> "list[Slices]":
        """By ranks, as evenly as can be. `count` is at most their number."""
        bounds = [n * len(self.slots) // count for n in range(count + 1)]
        return [Slices(self.pools.section(a, b), self.slots[a:b]) for a, b in pairwise(bounds)]
