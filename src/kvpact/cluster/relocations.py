"""Where members have moved while etcd cannot say so.

The map stays as it is, and everyone goes on knowing such a node by its address there. Only calls to
that address go to the new one. So those who have not heard of a move merely find the node absent.
"""

from collections.abc import Iterable

from kvpact.cluster.map.storemap import StoreMap
from kvpact.net.links import Network
from kvpact.protocol.relocations import Relocation


class Relocations:
    def __init__(self, network: Network, own_name: str = "") -> None:
        """It keeps the network's `moved` up to date."""
        self._network, self._own_name = network, own_name
        self._listed: dict[str, str] = {}  # the members' addresses by the map, by name
        self.latest: dict[str, Relocation] = {}  # by name

    def follow(self, current: StoreMap) -> None:
        self._listed = {each.name: each.address for each in current.members if each.has_directory}
        known = list(self.latest.values())
        self.forget()
        self.hear(known)

    def hear(self, relocations: Iterable[Relocation]) -> None:
        for new in relocations:
            known = self.latest.get(new.name, new)
            if self._listed.get(new.name) == new.listed and new >= known:
                self.latest[new.name] = new
                if new.name != self._own_name:  # or it could not look for a twin there
                    self._network.moved[new.listed] = new.address

    def forget(self) -> None:
        """Once etcd is back, the map alone counts."""
        while self.latest:
            self._network.moved.pop(self.latest.popitem()[1].listed, None)

    def where(self, name: str) -> Relocation | None:
        """For a member that can move, whether or not it has."""
        if (listed := self._listed.get(name)) is None:
            return None
        return self.latest.get(name, Relocation(0, name, listed, listed))
