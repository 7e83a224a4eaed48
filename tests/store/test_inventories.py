"""What a link that watches a place is told of the blocks there."""

from array import array
from types import SimpleNamespace

import pytest
from indexes import store
from msgspec import msgpack

from kvpact.backends.native.watches import Watches
from kvpact.net.links import ProtocolError
from kvpact.node.index.index import Index
from kvpact.node.serve import inventories
from kvpact.protocol.messages import Inventory, Offload, Part, Reach
from kvpact.timing import QUIET_S, RECOVERY_S


def block(place, name):
    return place.to_bytes(4, "little") + name.ljust(12)


class Rig:
    """A node with a disk, and its one client."""

    def __init__(self):
        self.index, self.on_disk, self.loop = Index(1 << 20), [], SimpleNamespace(now=0.0)
        self.tier = SimpleNamespace(is_starting=False, returns=0, scan=self._scan)
        self.copying = SimpleNamespace(is_refilling=False)
        self.link, self.settled = SimpleNamespace(closed=False), False
        self.echoes, self.unechoed_s = [], 0.0
        self.node = inventories.Inventories(self)
        self.watches = Watches(lambda watch: self.node.watch(self, watch.place))

    def may_hold(self, place, *names):
        """Those of these, once the node has answered."""
        self.forks(place)
        while self.node.turn():
            pass
        return [name for name in names if self.forks(place, name) is None]

    def forks(self, place, *names):
        return self.watches.forks_without(place, set(names), self.loop.now)

    def send(self, inventory):
        self.watches.hear(msgpack.decode(msgpack.encode(inventory), type=Inventory), self.loop.now)

    def echo(self, came_back):
        self.echoes.append(came_back)

    def end_wait(self, how):
        while how == "echo" and self.echoes:
            self.echoes.pop()()
        self.link.closed, self.unechoed_s = how == "close", QUIET_S * (how == "silence")
        self.node.turn()

    def _scan(self):
        return ([SimpleNamespace(id=each, is_fork=b"fork" in each)] for each in self.on_disk)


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


def test_it_has_the_writes_that_await_their_verdict():
    rig, offload = Rig(), Offload(b"t" * 16, bytes(16), 1, 1, 1)
    staging = rig.index.begin(offload, 0)
    arrival = rig.index.stage(staging, [0], [block(1, b"open")], Part((0,), (0,), 1), 0)
    rig.index.staged(arrival, array("Q", [0]))
    assert rig.may_hold(1, b"open", b"else") == [b"open"]


def test_it_has_fork_points_wherever_the_node_keeps_them():
    rig = Rig()
    published, rig.on_disk = rig.index.published, [block(1, b"fork"), block(1, b"disk")]
    store(rig.index, [block(1, b"here"), block(1, b"next")])
    published.mark_forks([block(1, b"here")])
    published.absent.of(block(1, b"away")).is_fork = True
    published.marks.add(block(1, b"mark")), published.marks.add(block(2, b"else"))
    rig.may_hold(1)
    rig.node.note_mark(block(1, b"late"))
    assert rig.forks(1) == {b"fork", b"here", b"away", b"mark", b"late"}


@pytest.mark.parametrize("how", ["echo", "close", "silence"])
@pytest.mark.parametrize("watch_ends", [False, True])
def test_no_writer_can_rely_on_what_a_watcher_has_yet_to_hear(how, watch_ends):
    def reported():
        rig.node.note_reach(reach := Reach(0, b"\1\1", [1, 2]), blocks)
        return reach.forks, reach.marks

    rig, blocks = Rig(), [block(1, b"past"), block(1, b"next")]
    rig.index.published.marks.add(blocks[0])
    rig.may_hold(1)
    rig.tier.returns += watch_ends
    rig.node.turn()
    first, rival = (rig.node.note_put(block(1, b"late")) for _ in range(2))
    assert first == rival and first[0].is_awaited and not rig.node.note_put(block(2, b"late"))
    assert reported() == (([], [1, 2]) if watch_ends else ([1], [2]))
    rig.end_wait(how)
    assert not first[0].is_awaited and reported() == ([1, 2], [])
    assert rig.settled == (how == "echo")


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


@pytest.mark.parametrize(
    "inventory", [Inventory(2, b""), Inventory(1, b"odd"), Inventory(1, b"", b"odd")]
)
def test_an_inventory_that_was_not_asked_for_or_is_torn_costs_the_link(inventory):
    (rig := Rig()).may_hold(1)
    with pytest.raises(ProtocolError):
        rig.watches.hear(inventory, 0)
