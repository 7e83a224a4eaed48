"""Where walks put chains in a store with racks, and that they find them after any change."""

from collections import Counter
from functools import partial
from random import Random

import pytest
from client.test_placing import RUN_BLOCKS, Nodes, places_of
from client.test_whole_prefix import MappedNodes

from kvpact.cluster.map.editor import next_map
from kvpact.cluster.map.registry import Record, Report
from kvpact.cluster.map.shares import first_map
from kvpact.cluster.map.storemap import Volume
from kvpact.executor.matching.past_homes import HomesInRacks, ListedHomes
from kvpact.executor.matching.prompts import Prompts
from kvpact.executor.transfer.listed_racks import ListedRacks, in_racks
from kvpact.keys.chains import PLACES, WIDTH, Groups, owner
from kvpact.protocol.revocations import ENTRY, RACK, Log


def dealt(*sizes):
    return [f"r{rack}" for rack, size in enumerate(sizes) for _ in range(size)]


class Listed(Nodes):
    def __init__(self, racks):
        super().__init__(len(racks))
        self._history = [self.groups]
        self.set_racks(racks)

    def set_racks(self, racks):
        self.racks, self.groups = racks, in_racks(self._history[0], racks)
        self._history.append(self.groups)
        self.past_homes = ListedHomes(self.owners, self._history)

    def rack(self, place):
        return owner(self.racks, place)

    def lose(self, rack):
        self.away = tuple(node for node, own in enumerate(self.racks) if own == rack)


class Mapped(MappedNodes):
    def __init__(self, racks):
        super().__init__(1)
        self.racks = {f"n{node}": rack for node, rack in enumerate(racks)}
        self._follow(first_map([Volume(n, n, 1) for n in self.racks], self.rng, self.racks))

    def set_racks(self, racks):
        """A node whose rack is None is evicted."""
        self.racks = {f"n{node}": rack for node, rack in enumerate(racks) if rack is not None}
        report = Report(clean_at=1 << 30)
        up = {n: Record(Volume(n, n, 1), "", report=report, rack=r) for n, r in self.racks.items()}
        while new := next_map(self._map, up, self._map.nodes, True, self.rng):
            self._follow(new)

    def rack(self, place):
        return self.racks[owner(self.owners, place)]

    def lose(self, rack):
        self.away = tuple(node for node, own in self.racks.items() if own == rack)

    def _follow(self, store_map):
        super()._follow(store_map)
        if store_map.racks_since:
            racks = store_map.racks_by_address(), store_map.racks_since
            self.past_homes = HomesInRacks(self.owners, store_map.since, self.groups, *racks)


both_kinds = pytest.mark.parametrize("kind", [Listed, Mapped])


@pytest.mark.parametrize("seed", range(20))
def test_the_lanes_of_a_listed_group_are_spread_evenly_over_one_rack(seed):
    rng = Random(seed)
    racks = [rng.randrange(rng.randint(2, 9)) for _ in range(rng.randint(0, 60))] + [0, 1]
    groups, lanes_of = in_racks(Groups(len(racks), min(WIDTH, len(racks))), racks), Counter()
    for home in range(PLACES - 5 * len(racks), PLACES):
        lanes, rack = groups.lanes(home), owner(racks, home)
        assert lanes[0] == home and max(lanes) < PLACES and len(set(lanes)) == groups.width
        assert {owner(racks, place) for place in lanes} == {rack}
        lanes_of.update(nodes := [place % len(racks) for place in lanes])
        assert len(set(nodes)) == min(groups.width, racks.count(rack))
    assert set(lanes_of.values()) == {5 * groups.width}


@both_kinds
@pytest.mark.parametrize("sizes", [[8] * 6, [4, 4], [1, 2, 3, 6, 5]])
def test_a_lost_rack_costs_only_its_own_chains_and_new_ones_are_stored_whole(kind, sizes):
    nodes = kind(dealt(*sizes))
    old = [nodes.names(300 if number < 5 else 70) for number in range(100)]
    racks = [list(map(nodes.rack, nodes.serve(chain).places)) for chain in old]
    assert sum(len(set(own)) > 1 for own in racks) <= 3 * (kind is Mapped and min(sizes) < WIDTH)
    nodes.lose("r1")
    for chain, own in zip(old, racks, strict=True):
        assert nodes.serve(chain).hits == [*own, "r1"].index("r1")
    for lost in ("r1", None):
        nodes.lose(lost)
        assert [nodes.hits_in_parts(chain) for chain in old] == list(map(len, old))


def test_keys_that_extend_a_chain_avoid_a_lost_rack_of_a_fixed_list():
    nodes = Listed(dealt(16, 16, 16))
    nodes.lose("r1")
    for chain in [nodes.names(RUN_BLOCKS + 70) for _ in range(20)]:
        pieces, _ = nodes.serve(chain[:10]).end.tail.grow(chain[10:])
        nodes.save(chain[10:], places_of(pieces))
        assert nodes.match(chain).hits == len(chain)


@both_kinds
def test_a_shared_prompt_outlasts_any_one_rack(kind):
    nodes = kind(dealt(4, 4, 4))
    for prompt in [nodes.names(50) for _ in range(15)]:
        for _ in range(16):
            nodes.now += 1
            nodes.serve(prompt + nodes.names(2))
        for rack in ("r0", "r1", "r2", None):
            nodes.lose(rack)
            assert nodes.match(prompt + nodes.names(1)).hits == len(prompt)


@both_kinds
@pytest.mark.parametrize("seed", range(2))
def test_chains_are_found_whatever_becomes_of_the_racks(kind, seed):
    """A store gains racks, changes them and loses them. Chains fork and grow all the while, at
    either home."""
    nodes, rng, stored = kind([""] * 12), Random(seed), []
    shuffled = rng.sample(dealt(5, 4, 3), 12)
    shrunk = [None if rack == "r1" and kind is Mapped else rack for rack in shuffled]
    for racks in (dealt(6, 6), dealt(4, 4, 4), shuffled, shrunk, shuffled, [""] * 12):
        for _ in range(30):
            parent = rng.choice(stored) if stored and rng.random() < 0.5 else []
            chain = parent[: rng.choice((16, 40, 999))] + nodes.names(rng.choice((3, 20, 70)))
            first = nodes.node(nodes.match(chain).places[-1])
            nodes.waits_s = Counter({first: rng.choice((0, 0.1, 2))})
            nodes.serve(chain)
            stored.append(chain)
        nodes.set_racks(racks)
        nodes.prompts = [Prompts()]
        assert [nodes.hits_in_parts(chain) for chain in stored] == list(map(len, stored))


@pytest.mark.parametrize("stored", ["before", "after"])
def test_a_walk_during_which_the_map_changes_finds_chains_at_their_second_homes(stored):
    """K937. Another replica may have had the new map first."""
    nodes, chains = Mapped(racks := dealt(2, 2, 2)), []
    answer = nodes._answer

    def store_chains():
        for lost in ("r0", "r1", "r2"):
            nodes.lose(lost)
            chains.extend(new := [nodes.names(40) for _ in range(40)])
            for chain in new:
                nodes.serve(chain)
        nodes.lose(None)

    def answer_by(later, *question):
        nodes.past_homes = later
        answer(*question)

    if stored == "before":
        store_chains()
    for step in range(3):
        earlier, racks = nodes.past_homes, [*racks, f"r{step}"]
        racks[step] = None
        nodes.set_racks(racks)
        if stored == "after":
            store_chains()
        whole = [chain for chain in chains if nodes.match(chain).hits == len(chain)]
        assert len(whole) > 100
        nodes._answer = partial(answer_by, nodes.past_homes)
        for chain in whole:
            nodes.past_homes = earlier
            assert nodes.match(chain).hits == len(chain)
        nodes._answer = answer


class Listener:
    """An executor of a list of four nodes."""

    def __init__(self, log):
        self.heard, self.greeted = {}, []
        self.racks = ListedRacks(
            "abcd", Groups(4, 4), self.heard, log, log.merge, self.greeted.extend
        )

    def hear(self, **racks):
        for node, rack in racks.items():
            self.heard.pop(node, None)
            self.heard |= {node: rack} if rack else {}
            self.racks.linked(node)
        return self.racks.history[-1]


def test_a_lists_racks_count_once_all_are_known_and_reach_executors_that_hear_no_node():
    first, plain = Listener(log := Log()), Groups(4, 4)
    assert first.hear(a="", b="") == plain and not first.greeted
    assert first.hear(a="x", b="x", c="y") == plain and first.greeted == list("abcd")
    assert first.hear(d="y") == (racked := in_racks(plain, "xxyy")) != plain
    later = Listener(log)
    assert later.hear(a="x") == racked and len(log.entries) == 4 and not later.greeted
    assert later.hear(a="y") == first.hear(b="x") == (moved := in_racks(plain, "yxyy"))
    assert first.hear(b="") == plain
    assert Listener(Log(log.entries[::-1])).racks.history == (plain, racked, moved, plain)


def test_no_entry_in_the_log_breaks_an_executor():
    listener, rng = Listener(log := Log()), Random(0)
    for _ in range(200):
        subject = rng.randrange(6).to_bytes(4, "little") + rng.randbytes(rng.randrange(2))
        log.merge([ENTRY.pack(RACK, subject, rng.choice((0, 1, 7, 2**64 - 1)))])
        assert len(set(listener.hear(a="x").lanes(rng.getrandbits(32)))) == 4
