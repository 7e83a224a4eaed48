"""Stores that the earlier releases left in etcd. tests/migrations has their nodes' directories."""

import zlib
from random import Random

import pytest
from membership.released_stores import DRAINED, EVICTED, MEMBERS, recorded
from msgspec import msgpack

from kvpact.cluster.etcd.log import EtcdLog
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.editor import next_map
from kvpact.cluster.map.registry import Change, Record
from kvpact.cluster.map.storemap import Volume, names
from kvpact.keys.identity import digest, generation_id
from kvpact.migrations.etcd import upgrade
from simulation.clock import Clock
from simulation.membership.etcd import Direct, Server

RELEASES = recorded()


def upgraded(keys):
    etcd = Etcd(Direct(Server(Clock(0))), "old")
    etcd.commit(Change(put=keys))
    upgrade(etcd)
    return etcd


def retired(etcd):
    (log := EtcdLog(etcd)).read(etcd.snapshot().log_head)
    return log.copy.retired


def old_owners(keys):
    old = msgpack.decode(zlib.decompress(keys["map"]))
    return [old["nodes"][number] for number in old["owners"]]


@pytest.mark.parametrize("release", RELEASES)
def test_it_keeps_its_ranges_its_retirements_and_who_has_left(release):
    etcd = upgraded(keys := RELEASES[release])
    current = etcd.snapshot().map
    assert [current.nodes[number] for number in current.owners] == old_owners(keys)
    assert retired(etcd) == {generation_id("retired")}
    assert names(current.absent) == {EVICTED}
    assert names(current.drained) == ({DRAINED} if "drain/" + DRAINED in keys else set())
    upgrade(etcd)
    assert etcd.snapshot().map == current
    assert all(etcd.get(key)[key][0] == value for key, value in keys.items())


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("moved", [0, 1], ids=["in place", "swapped"])
def test_directories_that_come_one_by_one_take_their_old_ranges(release, moved):
    current, records = upgraded(keys := RELEASES[release]).snapshot().map, {}
    for number, earlier in enumerate(MEMBERS):
        volume = Volume(f"from {earlier}", MEMBERS[number - moved], 1 << 20)
        records[volume.name] = Record(volume, "process", earlier)
        current = next_map(current, records, (), False, Random(0))
    owners = [current.members[number].name for number in current.owners]
    assert owners == [f"from {address}" for address in old_owners(keys)]


def test_what_old_nodes_retire_meanwhile_is_imported_at_the_next_start():
    etcd = upgraded(RELEASES["a72ce54"])
    later = {digest(number) for number in range(300)}
    etcd.commit(Change(put={f"retired/{generation.hex()}": b"" for generation in later}))
    upgrade(etcd)
    assert retired(etcd) == later | {generation_id("retired")}


@pytest.mark.parametrize("seed", range(20))
def test_a_damaged_map_loses_no_retirement(seed):
    rng, keys = Random(seed), RELEASES["a72ce54"]
    data = bytearray(zlib.decompress(keys["map"]))
    data[rng.randrange(120)] = rng.randrange(256)
    damaged = rng.choice([zlib.compress(data), zlib.compress(data)[:-9], bytes(data)])
    assert retired(upgraded(keys | {"map": damaged})) == {generation_id("retired")}
