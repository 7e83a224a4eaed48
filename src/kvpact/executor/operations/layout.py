"""How a replica's ranks make up a block, and what the store calls its blocks."""

from collections.abc import Sequence

from kvpact.keys.identity import Shape
from kvpact.keys.shards import Holding, shards_in
from kvpact.protocol.messages import Part


class ShardLayout:
    """A block has one slice for each shard. Usually every rank is a shard of its own.

    The executor has a pool for each shard of each of its ranks. An *index* names one of those.
    """

    def __init__(
        self, ranks: Sequence[int], holdings: Sequence[Holding], slice_sizes: Sequence[int]
    ) -> None:
        """`ranks` are the executor's own. `holdings` and `slice_sizes` have one entry for each rank
        of the replica."""
        held = [(rank, name) for rank, own in enumerate(holdings) for name in shards_in(own)]
        names = sorted({name for _, name in held})
        holders = [[rank for rank, own in held if own == name] for name in names]
        self.ranks = ranks
        self.sizes = [slice_sizes[each[0]] for each in holders]  # one for each shard
        # With `shard=`, blocks are shared only if each rank gives the same number.
        by_rank = tuple(own for own in holdings if isinstance(own, int))
        numbers = by_rank if len(by_rank) == len(holdings) else tuple(names)
        self.shape = Shape(tuple(self.sizes), numbers)
        self.block_bytes = sum(self.sizes)
        # Of one block; twins each read their slice.
        self.reloaded_bytes = sum(slice_sizes[rank] for rank, _ in held)
        self.slot_bytes = max(len(shards_in(holdings[at])) * slice_sizes[at] for at, _ in held)
        self.shared = len(names) < len(held)  # some ranks have *twins*, whose slices are equal
        self._rank_count = len(holdings)
        self._own = [(rank, names.index(name)) for rank, name in held if rank in ranks]
        self._twins = [holders[shard] for _, shard in self._own]  # each rank itself included
        self.indexes = tuple(range(len(self._own)))
        # Those of its pools that have twins, anywhere: the index, and the shard.
        self.twinned = [(at, self._own[at][1]) for at in self.indexes if len(self._twins[at]) > 1]

    def senders(self, draw: int) -> tuple[int, ...]:
        """The indexes of the pools that it offloads from. `draw` picks one rank of each shard."""
        if not self.twinned:
            return self.indexes
        drawn = [twins[draw % len(twins)] for twins in self._twins]
        return tuple(at for at in self.indexes if drawn[at] == self._own[at][0])

    def part(self, indexes: Sequence[int]) -> Part:
        shards = tuple(self._own[at][1] for at in indexes)
        offsets = tuple(sum(self.sizes[:shard]) for shard in shards)
        return Part(shards, offsets, self.sizes[shards[0]])

    def __str__(self) -> str:
        sizes, numbers = (
            self.sizes if len(set(self.sizes)) > 1 else self.sizes[0],
            self.shape.shards,
        )
        text = f"{self._rank_count} ranks, {len(self.sizes)} slices of {sizes} bytes"
        return text if max(numbers) < len(self.sizes) else f"{text}, shards {list(numbers)}"
