"""Which of a block's slices a rank holds."""

import operator
from collections.abc import Iterable, Set
from itertools import islice
from typing import Annotated

from msgspec import Meta

from kvpact.sizes import MAX_RANKS

Holding = int | Annotated[tuple[int, ...], Meta(min_length=1, max_length=MAX_RANKS)]
"""A rank's `shard=`, or its `shards=`."""


def shards_in(holding: Holding) -> tuple[int, ...]:
    return (holding,) if isinstance(holding, int) else holding


def checked_holding(
    rank: int, shard: int | None, shards: Iterable[int] | None, slot_bytes: int
) -> Holding:
    if shards is None:
        if shard is not None and not 0 <= operator.index(shard) < MAX_RANKS:
            raise ValueError(f"shard is 0 to {MAX_RANKS - 1}, not {shard}")
        return operator.index(rank if shard is None else shard)
    if shard is not None:
        raise ValueError("give shard= or shards=, not both")
    if isinstance(shards, str | bytes | Set) or not isinstance(shards, Iterable):
        raise TypeError("shards= takes a list of numbers, in the order in which a slot has them")
    numbers = tuple(map(operator.index, islice(shards, MAX_RANKS + 1)))
    if not numbers or len(set(numbers) & set(range(MAX_RANKS))) < len(numbers):
        raise ValueError(f"shards= takes different numbers from 0 to {MAX_RANKS - 1}: {numbers}")
    if slot_bytes % len(numbers):
        raise ValueError(f"a slot of {slot_bytes} bytes is not {len(numbers)} equal shards")
    return numbers
