"""An `expire_s` that is below a stored block's, while a replica or a node runs release 0.11."""

import json
import os
import subprocess
from itertools import count
from pathlib import Path

import pytest
from cluster import Cluster, eventually

from benchmarks.upgrade.rig import LAST, NEW, Fleet
from kvpact.harness.cluster import reserve_rank_ports

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not os.path.exists(LAST), reason="run scripts/install-previous first"),
]
FAULTS = {"node_unhealthy", "overloaded", "refused", "incomplete_write"}  # of a starved machine


class MixedCluster(Fleet, Cluster):
    together = True


@pytest.fixture
def fleet():
    with MixedCluster() as fleet:
        yield fleet


class Caller:
    def __init__(self, fleet, python):
        script, ports = Path(__file__).with_name("one_rank.py"), reserve_rank_ports(fleet, 1, 1)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._process = subprocess.Popen([python, script, fleet.url, *ports], text=True, **pipes)
        fleet.callback(self._process.communicate, timeout=60)

    def _call(self, kind, keys, **terms):
        request = json.dumps([kind, [key.hex() for key in keys], terms])
        print(request, file=self._process.stdin, flush=True)
        said, given = json.loads(self._process.stdout.readline())
        return said, list(map(bytes.fromhex, given))

    def call(self, kind, keys, **terms):
        """Each block's reason, or else its verdict, once no fault is among them."""

        def attempt():
            said, _ = self._call(kind, keys, **terms)
            return FAULTS.isdisjoint(said) and said

        return eventually(attempt, 60)

    def store(self, *keys, **terms):
        assert set(self.call("offload", keys, **terms)) <= {"stored", "hit"}

    def keys_of(self, chain):
        return self._call("match", chain)[1]

    def store_placed(self, name, **terms):
        """Returns its key."""

        def attempt():
            keys = self.keys_of([name])
            return self._call("offload", keys, **terms)[0] in (["stored"], ["hit"]) and keys

        return eventually(attempt, 60)


def roll(fleet, nodes):
    fleet.found(nodes, in_etcd=False, python=LAST)
    for node in fleet.nodes:
        fleet.restart(node, NEW)


def test_a_new_replica_shortens_nothing_on_an_old_node(fleet):
    fleet.found(1, in_etcd=False, python=LAST)
    new = Caller(fleet, NEW)
    new.store(b"lasting")
    new.store(b"long", expire_s=3000)
    new.store(b"brief", expire_s=300)
    keys = [b"lasting", b"brief", b"long", b"new"]
    assert new.call("lookup", keys, expire_s=300) == ["outlasts", "hit", "outlasts", "absent"]
    *found, last = new.call("offload", keys, expire_s=300)
    assert found == ["outlasts", "hit", "outlasts"] and last in ("stored", "hit")
    assert new.call("lookup", keys, expire_s=0) == ["outlasts"] * 4
    assert new.call("lookup", keys) == ["hit"] * 4
    assert new.call("lookup", keys[::2], expire_s=1000) == ["outlasts"] * 2


def test_an_old_replica_gets_its_earlier_expiry_until_the_upgrade_is_finished(fleet):
    roll(fleet, 1)
    old, new = Caller(fleet, LAST), Caller(fleet, NEW)
    new.store(b"ended", b"shortened", b"spared")
    assert old.call("lookup", [b"ended"], expire_s=0) in (["hit"], ["absent"])
    old.store(b"shortened", expire_s=300)
    assert new.call("lookup", [b"ended"]) == ["absent"]
    assert new.call("lookup", [b"shortened", b"spared"], expire_s=300) == ["hit", "outlasts"]
    assert fleet.command("upgrade").returncode == 0
    assert old.call("lookup", [b"spared"], expire_s=0) == ["store_full"]
    for _ in range(2):
        old.store(b"its own", expire_s=300)
    assert new.call("lookup", [b"spared", b"its own"]) == ["hit", "hit"]


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_an_old_replica_is_not_told_absent_while_a_longer_write_stays_elsewhere(fleet, is_upgraded):
    """The log says that all blocks have one `expire_s`, until the new replica stores its own."""
    fleet.found(2, in_etcd=False, python=LAST)
    (old := Caller(fleet, LAST)).store(b"first", expire_s=300)
    for node in fleet.nodes:
        fleet.restart(node, NEW)
    keys = (new := Caller(fleet, NEW)).store_placed(b"elsewhere")
    if is_upgraded:
        assert fleet.command("upgrade").returncode == 0
    old = Caller(fleet, LAST)
    in_another_chain = old.keys_of([b"another head", b"elsewhere"])[1:]
    assert old.call("lookup", in_another_chain) == ["absent"]
    said = old.call("lookup", in_another_chain, expire_s=300) + new.call(
        "lookup", keys, expire_s=300
    )
    assert said == (["store_full", "outlasts"] if is_upgraded else ["absent", "hit"])


def test_an_old_replica_stores_while_a_node_is_away_and_that_node_obeys_its_expiry(fleet):
    roll(fleet, 2)
    old, new, away = Caller(fleet, LAST), Caller(fleet, NEW), fleet.nodes[0]

    def on_that_node(names):
        for name in names:
            before, keys = away.stats().blocks, new.store_placed(name)
            if away.stats().blocks > before:
                return name, keys

    names = (b"block %d" % number for number in count())
    (name, ended), (_, spared) = on_that_node(names), on_that_node(names)
    away.kill()
    old.store_placed(name, expire_s=0)
    away.start()
    assert new.call("lookup", ended + spared) == ["absent", "hit"]
