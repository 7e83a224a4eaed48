"""How a replica's ranks make up a block, and what the store calls its blocks."""

from collections.abc import Sequence

from kvpact.keys.identity import Shape
from kvpact.protocol.messages import Part


class ShardLayout:
    """A block has one slice for each shard. Usually every rank is a shard of its own."""

    def __init__(
        self, ranks: Sequence[int], shards: Sequence[int], slice_sizes: Sequence[int]
    ) -> None:
        """`ranks` are the executor's own. `shards` and `slice_sizes` have one entry for each rank
        of the replica."""
        names = sorted(set(shards))
        self.ranks = ranks
        self.sizes = [slice_sizes[shards.index(name)] for name in names]  # one for each shard
        self.shape = Shape(tuple(self.sizes), tuple(shards))
        self.block_bytes = sum(self.sizes)
        self.reloaded_bytes = sum(slice_sizes)  # of one block; twins each read their slice
        self.shared = len(names) < len(shards)  # some ranks have *twins*, whose slices are equal
        self._numbers = shards  # as the ranks gave them
        self._shards = [names.index(shard) for shard in shards]
        self._own = [self._shards[rank] for rank in ranks]
        self._twins = [self._ranks_of(shard) for shard in self._own]  # each rank itself included
        # Those of its ranks that have twins, anywhere: the index in `ranks`, and the shard.
        self.twinned = [(at, own) for at, own in enumerate(self._own) if len(self._twins[at]) > 1]
        self.indexes = tuple(range(len(ranks)))

    def senders(self, draw: int) -> tuple[int, ...]:
        """The indexes of those of its ranks that offload. `draw` picks one rank of each shard."""
        if not self.twinned:
            return self.indexes
        drawn = [twins[draw % len(twins)] for twins in self._twins]
        return tuple(at for at in self.indexes if drawn[at] == self.ranks[at])

    def part(self, indexes: Sequence[int]) -> Part:
        """Of those of its ranks."""
        shards = tuple(self._own[at] for at in indexes)
        offsets = tuple(sum(self.sizes[:shard]) for shard in shards)
        return Part(shards, offsets, self.sizes[shards[0]])

    def _ranks_of(self, shard: int) -> list[int]:
        return [rank for rank, own in enumerate(self._shards) if own == shard]

    def __str__(self) -> str:
        sizes = self.sizes if len(set(self.sizes)) > 1 else self.sizes[0]
        text = f"{len(self._shards)} ranks, {len(self.sizes)} slices of {sizes} bytes"
        return text if list(self._numbers) == self._shards else f"{text}, shards {self._numbers}"
