"""Members that are no longer at the map's address, while etcd cannot be told so. Pure.

Only etcd orders maps, so the new address travels beside the map, from node to node and on to the
ranks. They ask it ahead of the old one, as they would an earlier owner. It takes no write of that
share: its process may be a copy of a node that still runs.

Such news holds until a map has moved or dropped that member. A copy never gets into the map, so
all of it also ends once etcd has been back for long enough to let the true ones in.
"""

from collections.abc import Iterable
from math import inf

from kvpact.cluster.map.storemap import StoreMap
from kvpact.protocol.messages import MAX_RELOCATIONS, Relocation
from kvpact.timing import RECOVERY_S


class Relocations:
    def __init__(self, current: StoreMap) -> None:
        self._map = current
        self._by_name: dict[str, Relocation] = {}
        self._etcd_back_s = -inf

    @property
    def all(self) -> tuple[Relocation, ...]:
        return tuple(self._by_name.values())

    def merge(self, heard: Iterable[Relocation]) -> bool:
        """True if any is news."""
        before = dict(self._by_name)
        for each in heard:
            known = self._by_name.get(each.name)
            has_room = len(self._by_name) < MAX_RELOCATIONS
            if each.started_s > known.started_s if known else has_room and self._is_member(each):
                self._by_name[each.name] = each
        return self._by_name != before

    def follow(self, current: StoreMap) -> "Relocations":
        """Those that a later map has not settled."""
        later = Relocations(current)
        later._etcd_back_s = self._etcd_back_s
        if self._by_name and current.id.origin == self._map.id.origin:
            unmoved = _addresses(current).items() & _addresses(self._map).items()
            names = {name for name, _ in unmoved}
            later.merge(each for each in self.all if each.name in names)
        return later

    def note_etcd(self, is_in_touch: bool, now: float) -> None:
        self._etcd_back_s = min(self._etcd_back_s, now) if is_in_touch else inf
        if now >= self._etcd_back_s + RECOVERY_S:
            self._by_name.clear()

    def nodes(self) -> tuple[str, ...]:
        """As `StoreMap.nodes`, with the new addresses."""
        return tuple(dict.fromkeys([*self._map.nodes, *(each.address for each in self.all)]))

    def holders(self) -> dict[int, list[str]]:
        """As `StoreMap.holders`, with each new address ahead of its old one."""
        current, by_name = self._map, self._by_name
        holders, nodes = current.holders(), current.nodes
        new = {m.address: by_name[m.name].address for m in current.members if m.name in by_name}
        for index, number in enumerate(current.owners if new else ()):
            route = [*holders.get(index, ()), owner := nodes[number]]
            asked = dict.fromkeys(each for old in route for each in (new.get(old, old), old))
            if earlier := [address for address in asked if address != owner]:
                holders[index] = earlier
        return holders

    def _is_member(self, relocation: Relocation) -> bool:
        return any(member.name == relocation.name for member in self._map.members)


def _addresses(current: StoreMap) -> dict[str, str]:
    return {member.name: member.address for member in current.members}
