"""How large a share a node asks for. Pure: no I/O and no clock.

Shares follow the nodes' *weights*. A node holds as much as its memory while its drives take few
writes, and as much as its drives otherwise. Which it is depends on the load. So there is one rule:
a weight changes only as far as both of those sizes call for, and never on a guess.

Until it has heard other nodes, it compares those sizes with its own earlier ones.
journal/weights.md has the rules that lost blocks.
"""

from collections.abc import Collection, Iterable
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from kvpact.cluster.map.registry import Record, is_large
from kvpact.cluster.map.storemap import StoreMap, Volume


class Standing(Struct, frozen=True):
    """What a node has decided about itself. It is kept in the node's own folders."""

    # In place of its folders' id, which a copy of them has taken.
    name: Annotated[str, Meta(pattern=r"^([0-9a-f]{32})?\Z")] = ""
    memory_bytes: int = 0  # for which it chose the weight, like the next
    drives_bytes: int = 0
    weight: int = 0


class Earlier(NamedTuple):
    """A node's weight in the map as its process began, or that of the last node at its address."""

    weight: int = 0
    has_share: bool = False  # that it would have to give up if its weight fell


class Choice(NamedTuple):
    weight: int
    is_final: bool = True  # or else the node chooses again once it has heard more


def earlier_in(current: StoreMap | None, volume: Volume) -> Earlier:
    """A node takes over the share of a member whose address it has, but not of an absent one."""
    if current is None:
        return Earlier()
    known = (*current.members, *reversed(current.absent))
    found = [each for each in known if each.name == volume.name]
    found += [each for each in known if each.address == volume.address]
    if not found:
        return Earlier()
    name = found[0].name
    is_owed = name == volume.name and name in _owed(current)
    return Earlier(found[0].capacity_bytes, is_owed or bool(current.shares().get(name)))


def most_bytes(node: Record | Standing) -> int:
    """That it can hold. Its memory has copies of what its drives have."""
    return max(node.memory_bytes, node.drives_bytes)


def is_unchanged(own: Record, earlier: Earlier, saved: Standing) -> bool:
    """Whether it has the share that it chose for these very sizes, so that it need hear nobody."""
    if not saved.weight:
        return earlier.has_share and earlier.weight == own.memory_bytes
    sizes = own.memory_bytes, own.drives_bytes
    return earlier.has_share and sizes == (saved.memory_bytes, saved.drives_bytes)


def weigh(
    own: Record,
    earlier: Earlier,
    saved: Standing,
    current: StoreMap | None,
    records: Iterable[Record],
) -> Choice:
    """`records` are those of the nodes that are running."""
    kept = _kept(own, earlier, saved)
    if is_unchanged(own, earlier, saved):
        return Choice(kept)
    if current is None:
        return Choice(own.memory_bytes)
    others = [each for each in records if each.memory_bytes and _is_other(each.volume, own.volume)]
    members = [each for each in current.members if _is_other(each, own.volume)]
    is_sample = bool(others) and is_large(current)  # most of whose nodes keep no record
    has_heard_enough = is_sample or _has_heard_half(members, others)
    if decided := [each for each in others if each.is_weighed]:
        least, most = _bounds(own, decided)
        kept = min(kept, most) if has_heard_enough else kept
        return Choice(max(least, kept * earlier.has_share), has_heard_enough)
    owed = _owed(current)
    absent = [each for each in current.absent if each.name in owed and _is_other(each, own.volume)]
    if kept and not (is_sample or _has_heard_half(members + absent, others)):
        return Choice(kept, is_final=False)
    # No node knows better than this one, so they begin anew from their memory.
    least = _bounds(own, others)[0] if others else own.memory_bytes
    return Choice(max(least, kept * earlier.has_share), has_heard_enough)


def _kept(own: Record, earlier: Earlier, saved: Standing) -> int:
    """Its weight follows its own sizes only as far as both have risen, or both have fallen."""
    weight = earlier.weight
    if weight and saved.weight and saved.memory_bytes:
        by_memory = saved.weight * own.memory_bytes // saved.memory_bytes
        by_most = saved.weight * most_bytes(own) // most_bytes(saved)
        weight = max(sorted([saved.weight, by_memory, by_most])[1], 1)
    return min(weight, most_bytes(own))


def _bounds(own: Record, others: Collection[Record]) -> tuple[int, int]:
    """The weights at which its drives are as full as the others' are on average, and its memory
    as full as the fullest, in order. A mean would count memory that small drives leave idle."""
    weighed = [
        (max(each.volume.capacity_bytes, 0 if each.is_weighed else each.memory_bytes), each)
        for each in others
    ]
    by_memory = max(weight * own.memory_bytes // each.memory_bytes for weight, each in weighed)
    by_most = sum(weight for weight, _ in weighed) * most_bytes(own) // sum(map(most_bytes, others))
    return max(min(by_memory, by_most), 1), max(by_memory, by_most)


def _has_heard_half(volumes: Collection[Volume], heard: Collection[Record]) -> bool:
    """Of their weight. A node that has taken another's address speaks for that one."""
    words = {word for each in heard for word in (each.volume.name, each.volume.address)}
    silent = [each for each in volumes if words.isdisjoint((each.name, each.address))]
    return 2 * sum(v.capacity_bytes for v in silent) <= sum(v.capacity_bytes for v in volumes)


def _is_other(volume: Volume, own: Volume) -> bool:
    return volume.name != own.name and volume.address != own.address


def _owed(current: StoreMap) -> set[str]:
    return {holding.name for holding in current.holdings if holding.is_owed}
