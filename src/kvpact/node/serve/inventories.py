"""Tells executors which blocks lie at the home of a viral prompt, so that they need not ask.

The first chains with a prompt go on in the prompt's own run. A walk that reads a copy of the prompt
must know whether its chain is one of those, and nearly always it is not. So the executor *watches*
that run's place. It gets the *inventory* of all blocks there, and then each addition, as the node
publishes it. A block stays in the inventory after it has gone, which only costs a question.
"""

from array import array
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from math import inf

from msgspec import msgpack

from kvpact.keys.identity import ID_BYTES
from kvpact.node.memory.segment import Segment
from kvpact.node.serve.clients import Client
from kvpact.node.serve.context import Context
from kvpact.protocol.messages import MAX_INVENTORY_BLOCKS, SUCCESSOR_BYTES, Inventory
from kvpact.timing import RECOVERY_S

MAX_PLACES = 256


@dataclass(slots=True)
class _Inventory:
    names: set[bytes] = field(default_factory=set)
    watchers: dict[Client, None] = field(default_factory=dict)
    overflowed_s: float = inf  # from then on it has no names and no watchers


class Inventories:
    def __init__(self, node: Context) -> None:
        self._node = node
        self._by_place: dict[int, _Inventory] = {}  # the last to be asked for is last
        self._scans: dict[int, Iterator[list[bytes]]] = {}  # for those that are not whole yet
        self._returns = 0  # of the drives, when the inventories were begun
        node.index.published.on_listed = self._listed

    def watch(self, client: Client, place: int) -> None:
        if self._node.copying.is_refilling:  # walks then go on to the place's second
            return _tell([client], place, None)
        if self._node.tier and not self._by_place:
            self._returns = self._node.tier.returns
        inventory = self._by_place.pop(place, None)
        if inventory is None or self._node.loop.now > inventory.overflowed_s + RECOVERY_S:
            inventory, self._scans[place] = _Inventory(), self._scan(place.to_bytes(4, "little"))
        self._by_place[place] = inventory
        if inventory.overflowed_s < inf:
            return _tell([client], place, None)
        inventory.watchers[client] = None
        if place not in self._scans:
            _tell([client], place, inventory.names)
            self._node.clients.charge(client)
        if len(self._by_place) > MAX_PLACES:
            self._end(next(iter(self._by_place)))

    def forget(self, client: Client) -> None:
        for inventory in self._by_place.values():
            inventory.watchers.pop(client, None)

    def turn(self) -> bool:
        """One step of a scan. True if it took one."""
        if not self._by_place or ((tier := self._node.tier) and tier.is_starting):
            return False
        if tier and tier.returns != self._returns:
            self._returns = tier.returns
            for place in list(self._by_place):
                self._end(place)
        for place, scan in self._scans.items():
            if (blocks := next(scan, None)) is None:
                del self._scans[place]
                _tell(self._by_place[place].watchers, place, self._by_place[place].names)
            else:
                self._add(place, blocks)
            return True
        return False

    def _scan(self, prefix: bytes) -> Iterator[list[bytes]]:
        """Memory comes first, so a block that leaves it meanwhile is found on its disk."""
        for segments in self._node.index.published.scan():
            yield [block for each in segments if prefix in each.packed_ids for block in each.ids]
        for entries in self._node.tier.scan() if self._node.tier else ():
            yield [entry.id for entry in entries]

    def _listed(self, segment: Segment) -> None:
        if self._by_place:
            for place in self._by_place.keys() & array("I", segment.packed_ids)[:: ID_BYTES // 4]:
                self._add(place, segment.ids)

    def _add(self, place: int, blocks: list[bytes]) -> None:
        inventory, prefix = self._by_place[place], place.to_bytes(4, "little")
        new = {block[4 : 4 + SUCCESSOR_BYTES] for block in blocks if block.startswith(prefix)}
        if inventory.overflowed_s < inf or not (new := new - inventory.names):
            return
        inventory.names |= new
        if len(inventory.names) > MAX_INVENTORY_BLOCKS:
            self._end(place)
            self._by_place[place] = _Inventory(overflowed_s=self._node.loop.now)
        elif place not in self._scans:
            _tell(inventory.watchers, place, new)

    def _end(self, place: int) -> None:
        self._scans.pop(place, None)
        _tell(self._by_place.pop(place).watchers, place, None)


def _tell(clients: Iterable[Client], place: int, names: set[bytes] | None) -> None:
    message = msgpack.encode(Inventory(place, None if names is None else b"".join(sorted(names))))
    for client in list(clients):
        client.link.send(message)
