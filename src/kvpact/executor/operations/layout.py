"""How a replica's ranks make up a block, and what the store calls its blocks."""

from collections.abc import Sequence

from kvpact.keys.identity import digest
from kvpact.protocol.messages import Part


class ShardLayout:
    """A block has one slice for each shard. Usually every rank is a shard of its own."""

    def __init__(self, rank: int, shards: Sequence[int], slice_sizes: Sequence[int]) -> None:
        """`shards` and `slice_sizes` have one entry for each rank."""
        names = sorted(set(shards))
        self.rank = rank
        self.sizes = [slice_sizes[shards.index(name)] for name in names]  # one for each shard
        self.block_bytes = sum(self.sizes)
        self.reloaded_bytes = sum(slice_sizes)  # of one block; twins each read their slice
        self._numbers = shards  # as the ranks gave them
        self._shards = [names.index(shard) for shard in shards]
        own = self._shards[rank]
        self.part = Part(own, sum(self.sizes[:own]), self.sizes[own])
        self.twins = self._ranks_of(own)  # the ranks whose slices equal this one's, itself included
        self.shared = len(names) < len(shards)  # some ranks have twins

    def sender(self, shard: int, draw: int) -> int:
        """The rank that offloads the shard's slices. `draw` picks one of the shard's ranks."""
        ranks = self._ranks_of(shard)
        return ranks[draw % len(ranks)]

    def _ranks_of(self, shard: int) -> list[int]:
        return [rank for rank, own in enumerate(self._shards) if own == shard]

    def scope(self, namespace: Sequence[str], generation: bytes, store: str) -> bytes:
        """A digest of the whole identity, from which every block's id is derived."""
        scope = digest("blocks", *namespace, generation, store, *self.sizes)
        default = list(self._numbers) == list(range(len(self._numbers)))
        return scope if default else digest("shards", scope, *self._numbers)

    def __str__(self) -> str:
        sizes = self.sizes if len(set(self.sizes)) > 1 else self.sizes[0]
        text = f"{len(self._shards)} ranks, {len(self.sizes)} slices of {sizes} bytes"
        return text if list(self._numbers) == self._shards else f"{text}, shards {self._numbers}"
