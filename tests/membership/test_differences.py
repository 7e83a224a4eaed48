"""A map that is told as a difference arrives whole."""

import zlib
from contextlib import suppress
from itertools import pairwise
from random import Random

import pytest
from msgspec import structs

from kvpact.cluster.map.differences import RecentMaps, apply_difference, difference
from kvpact.cluster.map.editor import next_map
from kvpact.cluster.map.registry import Record, Report
from kvpact.cluster.map.shares import first_map
from kvpact.cluster.map.storemap import Volume, encode_map


def history(rng, nodes, changes):
    """Maps through which one node at a time joins, dies or returns."""
    volumes = [Volume(rng.randbytes(16).hex(), f"node{n}:1", 1) for n in range(nodes + 3)]
    racks = {volume.name: rng.choice("abc") for volume in volumes}
    up = set(range(nodes))
    maps = [first_map(volumes[:nodes], rng, {v.name: racks[v.name] for v in volumes[:nodes]})]
    for _ in range(changes):
        up ^= {rng.randrange(1, len(volumes))}
        report = Report(rng.choice([0, maps[-1].version]))
        running = [volumes[n] for n in sorted(up)]
        records = {v.name: Record(v, "", report=report, rack=racks[v.name]) for v in running}
        new = next_map(maps[-1], records, racks.keys() - records.keys(), True, rng)
        maps.append(structs.replace(new, unknown={"later": [rng.randrange(2)]}))
    return maps


@pytest.mark.parametrize("seed", range(4))
def test_a_difference_gives_the_very_map(seed):
    maps = history(Random(seed), 12, 12)
    for base, new in [*pairwise(maps), *zip(maps, maps[3:], strict=False)]:
        assert encode_map(apply_difference(base, difference(base, new))) == encode_map(new)
        assert apply_difference(new, difference(base, new)) is None


def test_one_change_in_a_large_store_is_a_small_part_of_its_map():
    base, new = history(Random(0), 400, 1)
    assert 0 < len(difference(base, new)) < len(encode_map(new)) / 10


def test_a_node_has_differences_only_from_its_last_maps():
    recent, maps = RecentMaps(), history(Random(0), 4, 5)
    for current in maps:
        recent.add(current)
        told = [recent.difference_from(each.id) for each in maps]
    assert list(map(bool, told)) == [False, False, True, True, True, False]
    assert apply_difference(maps[2], told[2]) == maps[-1]


def test_a_mangled_difference_is_refused_or_gives_a_sound_map():
    rng = Random(0)
    base, *_, new = history(rng, 4, 3)
    plain = zlib.decompress(difference(base, new))
    for _ in range(1500):
        mangled = bytearray(plain)
        mangled[int(len(plain) * rng.random() ** 3)] = rng.randrange(256)
        with suppress(ValueError):
            if heard := apply_difference(base, zlib.compress(mangled, 0)):
                assert sum(heard.shares().values()) == len(heard.owners)
    with pytest.raises(ValueError, match="decompress"):
        apply_difference(base, b"nonsense")
