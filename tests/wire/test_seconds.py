"""Where the other copy of a block lies."""

from collections import Counter
from itertools import islice
from random import Random

import pytest

from kvpact.keys.seconds import Ring, listed, one_a_rack


def members(capacities):
    return [(f"name{n}", f"host{n}:1", capacity) for n, capacity in enumerate(capacities)]


@pytest.mark.parametrize("seed", range(20))
def test_a_reader_finds_the_second_whichever_nodes_have_died(seed):
    rng = Random(seed)
    nodes = members([rng.choice([0, 1, 2, 3, 8]) << 30 for _ in range(rng.randint(4, 30))])
    racks = {address: f"rack{n % 4}" for n, (_, address, _) in enumerate(nodes)}
    survivors = rng.sample(nodes, len(nodes) // 2)
    before, after, living = Ring(nodes), Ring(survivors), {each[1] for each in survivors}
    for place in [rng.getrandbits(32) for _ in range(50)]:
        assert list(after(place)) == [node for node in before(place) if node in living]
        second = next(one_a_rack(before(place), racks, [rng.choice(nodes)[1]]))
        assert second not in living or second in islice(one_a_rack(after(place), racks), 2)


def test_seconds_are_shared_out_by_capacity():
    ring = Ring(nodes := members([1 << 30, 2 << 30] * 24))
    counts = Counter(next(ring(place)) for place in range(1 << 14))
    small, large = (sum(counts[node[1]] for node in nodes[first::2]) for first in (0, 1))
    assert 1.8 < large / small < 2.2 and max(counts.values()) < 1.6 * large / 24


def test_stored_copies_stay_where_they_are():
    assert list(Ring(members([1 << 30] * 4))(77)) == ["host1:1", "host3:1", "host2:1", "host0:1"]
    assert "".join(listed("abcdefgh", 77)) == "fbchegda"


@pytest.mark.parametrize("count", range(1, 50))
def test_a_lists_succession_has_each_node_once_and_the_owner_first(count):
    order = list(listed(nodes := list(map(str, range(count))), 1000))
    assert sorted(order) == sorted(nodes) and order[0] == nodes[1000 % count]


def test_a_rack_may_be_named_like_a_node_that_has_none():
    assert list(one_a_rack(["a:1", "b:1"], {"b:1": "a:1"})) == ["a:1", "b:1"]


@pytest.mark.parametrize("layout", ["aabb", "abab", "aaaabbbb", "aabbcc", "abcabc", "aaabbbcccddd"])
def test_each_listed_node_is_the_second_of_one_other(layout):
    racks = {str(n): rack for n, rack in enumerate(layout)}
    nodes = list(racks)
    seconds = [next(one_a_rack(listed(nodes, int(node)), racks, [node])) for node in nodes]
    assert sorted(seconds) == sorted(nodes)
