"""What servers need to share blocks although they divide a model among different numbers of ranks.

A block is cut into a shard for each key-value head. Its key also has the weights' fingerprint,
which must not depend on the number of ranks either. So each weight that ranks divide is hashed in
as many *pieces* as the model has attention heads, since every number of ranks divides that.
With 8 heads, a lone rank hashes pieces 0-7, and the second of two ranks hashes pieces 4-7.

Why it is safe: every byte on every rank still counts. If a layer is divided in another way than is
assumed here, servers of different sizes only get different fingerprints.
"""

import logging
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import torch

from kvpact.adapters.fingerprint import (
    FINGERPRINT_BYTES,
    NamedTensors,
    fingerprint_rank,
    is_readable,
)
from kvpact.keys.identity import digest

# A pipeline stage, a piece's `_Label`, and the digest of that piece of all weights.
_RECORD = struct.Struct(f"<iii{FINGERPRINT_BYTES}s")

_Label = tuple[int, int]
"""The most ranks that get different parts of the weight, or 0 if all do; and the piece's number."""
_UNDIVIDED = (1, -1)


@dataclass(frozen=True)
class Heads:
    """A model's heads, and which of its tensor-parallel ranks this is."""

    attention: int
    key_value: int
    rank: int
    ranks: int
    stage: int = 0

    @property
    def shards(self) -> range:
        """With more ranks than key-value heads, neighbouring ranks hold the same one."""
        first = self.stage * self.key_value + self.rank * self.key_value // self.ranks
        return range(first, first + max(self.key_value // self.ranks, 1))

    def fingerprint(
        self, model: torch.nn.Module, weights: NamedTensors, rest: bytes, logger: logging.Logger
    ) -> bytes:
        """This rank's pieces, for `join_pieces`. `rest` is all else that counts, such as code."""
        by_label: dict[_Label, list[bytes]] = defaultdict(list, {_UNDIVIDED: [rest]})
        for label, name, piece in self._cut(model, weights):
            by_label[label].append(fingerprint_rank([(name, piece)], logger))
        return b"".join(
            _RECORD.pack(self.stage, *label, digest(*sorted(digests), size=FINGERPRINT_BYTES))
            for label, digests in by_label.items()
        )

    def find_unmapped(
        self, model: torch.nn.Module, weights: NamedTensors, gather: Callable[[Any], Sequence[Any]]
    ) -> list[str]:
        """The weights that ranks divide in some unknown way. Every rank calls it."""
        own = {
            (name, fingerprint_rank([(name, weight)]))
            for label, name, weight in self._cut(model, weights)
            if label == _UNDIVIDED
        }
        ranks = gather(own)
        return sorted({name for name, _ in set.union(*ranks) - set.intersection(*ranks)})

    def _cut(
        self, model: torch.nn.Module, weights: NamedTensors
    ) -> Iterator[tuple[_Label, str, torch.Tensor]]:
        layers = dict(model.named_modules())
        for path, tensor in weights:
            prefix, _, name = path.rpartition(".")
            name, weight = ("weight", tensor.T) if name == "packed" else (name, tensor)
            axis, sections = _division(layers.get(prefix), name, weight)
            if weight.numel() and not sections:
                yield _UNDIVIDED, path, weight
            parts = weight.split([length for length, _ in sections], axis) if sections else ()
            for section, (part, (_, most)) in enumerate(zip(parts, sections, strict=True)):
                ranks = min(most or self.ranks, self.ranks)
                count, length = max(self.attention // ranks, 1), part.shape[axis]
                pieces = part.tensor_split([n * length // count for n in range(1, count)], axis)
                for number, piece in enumerate(pieces, self.rank * ranks // self.ranks * count):
                    yield (most, number), f"{prefix}.{name}.{section}", piece


def join_pieces(ranks: Sequence[bytes]) -> list[bytes]:
    """The same for equal weights, however many ranks hold them. If two ranks differ in a piece that
    both hold, it matters which has which, and so their fingerprints are left as they are."""
    if any(len(rank) % _RECORD.size for rank in ranks):  # one has weights that cannot be read
        return list(ranks)
    records = set(_RECORD.iter_unpack(b"".join(ranks)))
    if len({record[:-1] for record in records}) < len(records):
        return [digest("ranks", *ranks)]
    return [_RECORD.pack(*record) for record in sorted(records)]


def _division(layer: Any, name: str, weight: torch.Tensor) -> tuple[int, list[tuple[int, int]]]:
    """The axis along which ranks divide a weight, and its sections, such as Q, K and V. Each has
    its length here, and the first value of its `_Label`. Both engines' layers have these names."""
    divisible = name in ("weight", "bias") and weight.numel() and is_readable(weight)
    if not divisible or getattr(layer, "disable_tp", False):
        return 0, []
    if hasattr(layer, "num_embeddings_per_partition"):
        return 0, [(len(weight), 0)]
    if hasattr(layer, "input_is_parallel") and weight.dim() == 2:
        return 1, [(weight.shape[1], 0)]
    if hasattr(layer, "gather_output") and sum(layer.output_partition_sizes) == len(weight):
        first, *others = layer.output_partition_sizes
        most = getattr(layer, "total_num_kv_heads", 0)
        return 0, [(first, 0), *((length, most) for length in others)]
    return 0, []
