"""Maps keep each group inside one rack, whatever becomes of the nodes."""

import zlib
from collections import Counter
from random import Random

import pytest
from msgspec import msgpack, structs

from kvpact.cluster.map.editor import next_map
from kvpact.cluster.map.registry import Record, Report
from kvpact.cluster.map.shares import Draft, first_map, is_even
from kvpact.cluster.map.storemap import Volume, encode_map, names, unpack_map
from kvpact.keys.chains import WIDTH, Groups
from kvpact.keys.racks import opposite
from kvpact.sizes import MIN_RANGES


def racks_of(*sizes):
    """By node."""
    return {f"n{rack}-{n}": f"r{rack}" for rack, size in enumerate(sizes) for n in range(size)}


class Fleet:
    def __init__(self, racks, capacities=()):
        self.up, self.capacities = dict(racks), dict(capacities)
        self.map = first_map([self.volume(name) for name in racks], Random(0), racks)
        self.moves = 0

    def volume(self, name):
        return Volume(name, f"{name}:1", self.capacities.get(name, 1))

    @property
    def owners(self):
        return [self.map.members[number].name for number in self.map.owners]

    def records(self, clean=True):
        report = Report(clean_at=self.map.version if clean else 0)
        return {n: Record(self.volume(n), "", report=report, rack=r) for n, r in self.up.items()}

    def step(self, overdue=(), may_step=True, clean=True):
        before = self.owners
        if new := next_map(self.map, self.records(clean), overdue, may_step, Random(0)):
            self.map, held = new, {(h.name, i) for h in new.holdings for i in h.ranges}
            for index, taker in enumerate(self.owners):
                if taker != (giver := before[index % len(before)]):
                    assert new.since[index] == new.version and (giver, index) in held
                    self.moves += 1
        return new

    def settle(self):
        assert not all(self.step() for _ in range(30)), "the maps never come to rest"

    def lose(self, *nodes):
        self.up = {name: rack for name, rack in self.up.items() if name not in nodes}
        self.step(nodes, may_step=False)

    def drain(self, name):
        (draft := Draft(self.map)).drained[name] = self.volume(name)
        self.map = draft.finish(Random(0)) or self.map

    def groups(self):
        owners, lanes = self.owners, Groups(MIN_RANGES, WIDTH).lanes
        firsts = [index for index in range(len(owners)) if index % MIN_RANGES < MIN_RANGES // 4]
        return [[owners[index] for index in lanes(first)] for first in firsts]

    def split_groups(self):
        return sum(len(set(map(self.map.racks.get, group))) > 1 for group in self.groups())

    def check(self):
        """All that holds of a map at rest."""
        racks = [self.map.racks.get(node) for node in self.owners]
        totals, count = Counter(racks), len(racks)
        assert is_even(self.map) and self.split_groups() < len(totals)
        together = sum(rack == racks[opposite(index) % count] for index, rack in enumerate(racks))
        assert together <= max(2 * max(totals.values()) - count, 0) + 8 * len(totals)
        shares = self.map.shares()
        small = {n for n, share in shares.items() if WIDTH * share <= totals[self.map.racks.get(n)]}
        doubled = sum(any(g.count(n) > 1 for n in small.intersection(g)) for g in self.groups())
        assert doubled <= len(totals)


@pytest.mark.parametrize(
    "sizes", [[8] * 6, [4] * 12, [1] * 7, [2, 3, 5, 11], [20, 1], [5], [1], [3, 3], [16] * 12]
)
def test_a_new_store_has_its_groups_in_racks_and_is_at_rest(sizes):
    fleet = Fleet(racks_of(*sizes))
    fleet.check()
    assert min(sizes) < 4 or not fleet.split_groups()
    assert not fleet.step() and unpack_map(encode_map(fleet.map)) == fleet.map


@pytest.mark.parametrize("seed", range(6))
def test_groups_stay_in_their_racks_through_any_churn(seed):
    rng, gone = Random(seed), {}
    fleet = Fleet(racks_of(*(rng.choice((1, 2, 4, 5, 9)) for _ in range(rng.randint(2, 6)))))
    for event in range(12):
        node, kind = rng.choice(sorted(fleet.up)), rng.randrange(6)
        mates = [name for name, rack in fleet.up.items() if rack == fleet.up[node]]
        lost = mates if kind else [node]
        staying = fleet.up.keys() - names(fleet.map.drained)
        if kind < 2 and staying - set(lost):
            gone |= {name: fleet.up[name] for name in lost}
            fleet.lose(*lost)
        elif kind == 2 and staying - {node}:
            fleet.drain(node)
        elif kind == 3:
            fleet.up |= {name: gone.pop(name) for name in sorted(gone) if rng.random() < 0.7}
        elif kind == 4:
            fleet.up[node] = rng.choice(["", "r0", "r1"])
        else:
            fleet.up[f"new{event}"] = f"r{rng.randrange(8)}"
            fleet.capacities[f"new{event}"] = rng.randint(1, 3)
        if event % 3 < 2:  # the next event comes while blocks are on their way
            fleet.step(clean=False)
        else:
            fleet.settle()
            fleet.check()


@pytest.mark.parametrize("at_once", [8, 3, 1])
def test_the_groups_of_a_lost_rack_go_whole_to_others_and_come_back(at_once):
    fleet = Fleet(racks := racks_of(*[8] * 6))
    first, lost = fleet.owners, [name for name, rack in racks.items() if rack == "r2"]
    fleet.up = {name: rack for name, rack in racks.items() if name not in lost}
    for start in range(0, len(lost), at_once):
        fleet.lose(*lost[start : start + at_once])
    assert fleet.split_groups() <= 12
    fleet.settle()
    fleet.check()
    assert fleet.moves < 1.2 * MIN_RANGES / 6 and not fleet.split_groups()
    fleet.up = racks
    fleet.step(may_step=False)
    assert all(now == then for now, then in zip(fleet.owners, first, strict=True) if then in lost)


def test_a_join_moves_little_more_than_twice_the_nodes_share():
    fleet = Fleet(racks_of(*[8] * 6))
    fleet.up["new"] = "r0"
    fleet.settle()
    fleet.check()
    assert fleet.moves < 2.5 * fleet.map.shares()["new"] and not fleet.split_groups()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K527: its groups have three partners"
)
def test_an_eviction_and_a_return_each_move_less_than_twice_the_nodes_share():
    fleet = Fleet(racks := racks_of(*[8] * 6))
    share = fleet.map.shares()["n0-0"]
    fleet.lose("n0-0")
    away, fleet.moves, fleet.up = fleet.moves, 0, racks
    fleet.settle()
    assert max(away, fleet.moves) < 2 * share


def test_a_silent_node_keeps_its_ranges_and_holds_up_only_its_part_of_a_drain():
    fleet = Fleet(racks_of(5, 5, 5))
    before = fleet.owners
    del fleet.up["n0-0"]
    assert not fleet.step() or fleet.moves < 8
    fleet.drain("n0-1")
    fleet.settle()
    assert fleet.owners.count("n0-1") < before.count("n0-1") / 8 and fleet.split_groups() < 6
    assert [node == "n0-0" for node in fleet.owners] == [node == "n0-0" for node in before]
    fleet.up["n0-0"] = "r0"
    fleet.settle()
    assert "n0-1" not in names(fleet.map.members) and fleet.split_groups() < 6


def test_a_store_gains_racks_one_node_after_another():
    racks = racks_of(4, 4, 4)
    fleet = Fleet(dict.fromkeys(racks, ""))
    assert not fleet.map.racks_since
    for name, rack in racks.items():
        fleet.up[name] = rack
        assert fleet.step().racks_since == fleet.map.version
    fleet.settle()
    fleet.check()


def test_no_node_takes_a_range_that_it_still_holds():
    fleet = Fleet(racks_of(4, 4, 4))
    for rack in ("r1", "r0", "r2", "r0"):
        fleet.up["n0-0"] = rack
        held = {(each.name, index) for each in fleet.map.holdings for index in each.ranges}
        fleet.step(clean=False)
        assert held.isdisjoint((node, index) for index, node in enumerate(fleet.owners))


def test_an_editor_that_knows_no_racks_keeps_them_and_undoes_nothing():
    fleet = Fleet(racks_of(5, 2, 7, 1))
    fleet.up["new"] = "r1"
    fleet.settle()
    assert msgpack.decode(zlib.decompress(encode_map(fleet.map)))["racks"] == fleet.up
    fleet.map, fleet.up = structs.replace(fleet.map, racks={}), dict.fromkeys(fleet.up, "")
    assert not fleet.step()
