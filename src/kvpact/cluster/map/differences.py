"""A map told as its difference from an earlier one. Pure: no I/O and no clock.

The map of 1,000 nodes has up to 100 KB, and every rank needs each new one. Most change little.
"""

import zlib
from collections.abc import Hashable, Iterable, Sequence
from itertools import compress, count
from operator import ne
from typing import Any

from msgspec import DecodeError, Struct, convert, msgpack, structs

from kvpact.cluster.map.storemap import MAX_UNPACKED_BYTES, MapId, StoreMap

REMEMBERED_MAPS = 3  # a rank that is further behind gets the whole map
_LISTS = ("members", "holdings", "absent", "drained")
_TABLES = ("owners", "since")


class _Difference(Struct):
    base: MapId
    fields: dict[str, Any]  # that are told whole
    # Each item is given, or else how many places further on it stood in the earlier list.
    lists: dict[str, list[Any]]
    racks: list[int | tuple[str, str]]
    tables: dict[str, tuple[list[int], list[int]]]  # the places that differ, and their values


class RecentMaps:
    """A node's. Each difference is worked out once."""

    def __init__(self) -> None:
        self._maps: list[StoreMap] = []
        self._differences: dict[MapId, bytes] = {}

    def add(self, current: StoreMap) -> None:
        self._maps, self._differences = [*self._maps[-REMEMBERED_MAPS:], current], {}

    def difference_from(self, known: MapId) -> bytes:
        """Empty if there is none."""
        for base in self._maps[:-1]:
            if base.id == known and known not in self._differences:
                self._differences[known] = difference(base, self._maps[-1])
        return self._differences.get(known, b"")


def difference(base: StoreMap, new: StoreMap) -> bytes:
    """Empty if the table of ranges has another size."""
    if len(base.owners) != len(new.owners):
        return b""
    before, after = structs.asdict(base), structs.asdict(new)
    before["owners"] = _renumbered_owners(base, [member.name for member in new.members])
    lists = {name: _shifts(before[name], after.pop(name)) for name in _LISTS}
    racks = _shifts(base.racks.items(), after.pop("racks").items())
    tables = {name: _patch(before[name], after.pop(name)) for name in _TABLES}
    fields = {name: value for name, value in after.items() if value != before[name]}
    return zlib.compress(msgpack.encode(_Difference(base.id, fields, lists, racks, tables)))


def apply_difference(base: StoreMap, packed: bytes) -> StoreMap | None:
    """None if it is from another map. Raises ValueError."""
    try:
        unpacked = zlib.decompressobj().decompress(packed, MAX_UNPACKED_BYTES)
        told = msgpack.decode(unpacked, type=_Difference)
        if told.base != base.id:
            return None
        fields = structs.asdict(base)
        fields |= {name: _shifted(fields[name], told.lists[name]) for name in _LISTS}
        fields["racks"] = dict(_shifted(list(base.racks.items()), told.racks))
        names = [m["name"] if isinstance(m, dict) else m.name for m in fields["members"]]
        fields |= {"owners": _renumbered_owners(base, names), "since": list(base.since)}
        for name in _TABLES:
            for place, value in zip(*told.tables[name], strict=True):
                fields[name][place] = value
        return convert(fields | told.fields, StoreMap)
    except (zlib.error, DecodeError, RecursionError, LookupError, TypeError, AttributeError) as why:
        raise ValueError(str(why)) from None


def _renumbered_owners(base: StoreMap, names: Sequence[str]) -> list[int]:
    numbers = dict(zip(names, count()))
    renumbered = [numbers.get(member.name, -1) for member in base.members]
    return list(map(renumbered.__getitem__, base.owners))


def _shifts(before: Iterable[Hashable], after: Iterable[Hashable]) -> list[Any]:
    places = dict(zip(before, count()))
    return [places[item] - at if item in places else item for at, item in enumerate(after)]


def _shifted(before: Sequence[Any], shifts: Sequence[Any]) -> list[Any]:
    return [before[at + item] if isinstance(item, int) else item for at, item in enumerate(shifts)]


def _patch(before: Sequence[int], after: Sequence[int]) -> tuple[list[int], list[int]]:
    places = list(compress(count(), map(ne, before, after)))
    return places, [after[place] for place in places]
