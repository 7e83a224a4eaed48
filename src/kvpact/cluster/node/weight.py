"""How large a share a node asks for. Pure: no I/O and no clock.

Shares follow the nodes' *weights*. A node holds as much as its memory while its drives take few
writes, and as much as its memory and drives together otherwise. So it asks for the smaller of the
two shares that those would earn it, beside the nodes that are there.

A weight is never above the node's memory, and falls only with that. So nobody gets more by this
rule than it has held already. journal/weights.md has the rules that lost blocks.
"""

from collections.abc import Collection
from typing import Annotated

from msgspec import Meta, Struct

from kvpact.cluster.map.registry import Record
from kvpact.cluster.map.storemap import StoreMap, Volume


class Standing(Struct, frozen=True):
    """What a node has decided about itself. It is kept in the node's own folders."""

    # In place of its folders' id, which a copy of them has taken.
    name: Annotated[str, Meta(pattern=r"^([0-9a-f]{32})?\Z")] = ""
    memory_bytes: int = 0  # for which it chose the weight, like the next
    drives_bytes: int = 0
    weight: int = 0


def weight_in(current: StoreMap | None, volume: Volume) -> int:
    """The node's, or else that of the one whose share it is about to take over. 0 for none."""
    known = (*current.members, *current.absent) if current else ()
    by_name = [each for each in known if each.name == volume.name]
    by_address = [each for each in known if each.address == volume.address]
    return next((each.capacity_bytes for each in by_name + by_address), 0)


def weigh(own: Record, earlier: int, saved: Standing, others: Collection[Record]) -> int:
    """`earlier` is its weight in the map. Nodes of release 0.11 do not tell their sizes."""
    memory, total = own.memory_bytes, own.memory_bytes + own.drives_bytes
    if earlier and (saved.memory_bytes, saved.drives_bytes) == (memory, own.drives_bytes):
        return saved.weight
    least = min(earlier, memory, earlier * memory // (saved.memory_bytes or memory))
    if not (others := [each for each in others if each.memory_bytes]):
        return (own.drives_bytes and least) or memory
    weights = sum(each.volume.capacity_bytes for each in others)
    memories = sum(each.memory_bytes for each in others)
    totals = memories + sum(each.drives_bytes for each in others)
    fair = min(memory * weights // memories, total * weights // totals)
    return min(max(fair, least, 1), memory)
