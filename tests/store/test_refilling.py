"""Which walks a node sends on to the second copies, after another rack was lost."""

from random import Random
from types import SimpleNamespace

from kvpact.cluster.map.shares import Draft, first_map
from kvpact.cluster.map.storemap import Volume
from kvpact.cluster.node.layout import Mapped
from kvpact.node.copy.pairs import Pairs
from kvpact.protocol.messages import Answer

RACKS = {f"n{number}": f"rack{number // 16}" for number in range(192)}


class Node:
    def __init__(self, current):
        self._chores = []
        copier = SimpleNamespace(
            shelf=SimpleNamespace(losses=0, damaged=0, returns=0, has_lost_more=lambda _: False),
            loop=SimpleNamespace(now=0.0),
            ends=SimpleNamespace(process=bytes(16)),
            chores=SimpleNamespace(start=self._chores.append),
        )
        link = SimpleNamespace(opened=SimpleNamespace(result=True), ask=lambda question: None)
        self.pairs = Pairs(copier, bytes(16), self._layout(current), lambda _: link)
        self._chores.clear()
        self.follow(current)

    def follow(self, current):
        self.pairs.follow(self._layout(current), has_inherited=True)

    def hear_that_nothing_is_owed(self):
        while self._chores:
            next(asking := self._chores.pop())
            asking.send(SimpleNamespace(rack="", process=bytes(16)))
            try:
                asking.send(Answer(0))
            except StopIteration:
                continue

    def lacking(self):
        return {key for key in self.keys if self.pairs.may_lack(key.to_bytes(16, "little"))}

    def _layout(self, current):
        own, ranges = current.nodes.index("n0"), len(current.owners)
        self.keys = {key for key in range(1 << 14) if current.owners[key % ranges] == own}
        return Mapped(current, "n0", "n0", frozenset(key % ranges for key in self.keys))


def test_only_ranges_with_a_new_owner_or_a_new_source_send_walks_on():
    rng = Random(0)
    node = Node(
        first := first_map([Volume(name, name, 1 << 30, True) for name in RACKS], rng, RACKS)
    )
    assert node.lacking() == node.keys
    node.hear_that_nothing_is_owed()
    assert not node.lacking()

    kept, asked = node.keys, {"n0", *node.pairs.layout.sources(())}
    lost = [name for name, rack in RACKS.items() if rack == "rack1"]
    (draft := Draft(first)).evict_all(lost, [name for name in RACKS if name not in lost])
    node.follow(draft.finish(rng))
    sources_of = node.pairs.layout.sources_of
    inherited = node.keys - kept
    with_new_source = {key for key in node.keys & kept if not asked.issuperset(sources_of(key))}
    assert inherited and with_new_source and node.lacking() == inherited | with_new_source
    assert len(node.lacking()) < len(node.keys) / 3
    node.hear_that_nothing_is_owed()
    assert not node.lacking()
