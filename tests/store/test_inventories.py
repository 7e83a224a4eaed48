"""What a link that watches a place is told of the blocks there."""

from types import SimpleNamespace

import pytest
from indexes import store
from msgspec import msgpack

from kvpact.backends.native.watches import Watches
from kvpact.net.links import ProtocolError
from kvpact.node.index.index import Index
from kvpact.node.serve import inventories
from kvpact.protocol.messages import Inventory
from kvpact.timing import RECOVERY_S


def block(place, name):
    return place.to_bytes(4, "little") + name.ljust(12)


class Rig:
    """A node with a disk, and its one client."""

    def __init__(self):
        self.index, self.on_disk, self.loop = Index(1 << 20), [], SimpleNamespace(now=0.0)
        self.tier = SimpleNamespace(is_starting=False, returns=0, scan=self._scan)
        self.copying = SimpleNamespace(is_refilling=False)
        self.clients, self.link = SimpleNamespace(charge=id), SimpleNamespace(send=self._hear)
        self.node = inventories.Inventories(self)
        self.watches = Watches(lambda watch: self.node.watch(self, watch.place))

    def may_hold(self, place, *names):
        """Those of these, once the node has answered."""
        self.watches.may_hold(place, b"", self.loop.now)
        while self.node.turn():
            pass
        return [name for name in names if self.watches.may_hold(place, name, self.loop.now)]

    def _scan(self):
        return ([SimpleNamespace(id=each)] for each in self.on_disk)

    def _hear(self, message):
        self.watches.hear(msgpack.decode(message, type=Inventory), self.loop.now)


def test_it_has_the_blocks_in_memory_and_on_disk_and_those_that_come_later():
    rig, names = Rig(), (b"here", b"disk", b"late", b"back", b"else")
    store(rig.index, [block(1, b"here"), block(2, b"else")])
    rig.on_disk = [block(1, b"disk"), block(2, b"else")]
    assert rig.may_hold(1, *names) == [b"here", b"disk"]
    store(rig.index, [block(2, b"back"), block(1, b"late")])
    assert rig.may_hold(1, *names) == [b"here", b"disk", b"late"]
    rig.on_disk, rig.tier.returns = [block(1, b"back")], 1
    assert b"back" in rig.may_hold(1, *names)
    rig.loop.now += 2
    assert rig.may_hold(1, *names) == [b"here", b"late", b"back"]


@pytest.mark.parametrize("why", ["blocks", "places", "starting", "refilling"])
def test_any_block_may_be_there_while_the_node_cannot_list_them(why, monkeypatch):
    monkeypatch.setattr(inventories, "MAX_INVENTORY_BLOCKS", 2)
    monkeypatch.setattr(inventories, "MAX_PLACES", 2)
    rig = Rig()
    rig.tier.is_starting, rig.copying.is_refilling = why == "starting", why == "refilling"
    rig.may_hold(1)
    if why == "blocks":
        store(rig.index, [block(1, name) for name in (b"a", b"b", b"c")])
    if why == "places":
        rig.may_hold(2), rig.may_hold(3)
    assert rig.may_hold(1, b"none")
    monkeypatch.undo()
    rig.tier.is_starting = rig.copying.is_refilling = False
    rig.loop.now += RECOVERY_S + 1
    assert not rig.may_hold(1, b"none")


@pytest.mark.parametrize("inventory", [Inventory(2, b""), Inventory(1, b"odd")])
def test_an_inventory_that_was_not_asked_for_or_is_torn_costs_the_link(inventory):
    (rig := Rig()).may_hold(1)
    with pytest.raises(ProtocolError):
        rig.watches.hear(inventory, 0)
