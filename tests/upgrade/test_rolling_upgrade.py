"""Nodes and replicas of the previous release and of this one, together and under load."""

import json
import shutil
import subprocess
import time
from itertools import count, zip_longest

import pytest
from cluster import eventually

from benchmarks.upgrade.rig import LAST, NEW, RELEASES
from kvpact import Reason, Verdict
from kvpact.node.volume.directory import BLOCKS
from kvpact.protocol.revocations import upgrade_to
from kvpact.protocol.version import LEVEL, RELEASE

pytestmark = pytest.mark.slow
in_both = pytest.mark.parametrize("in_etcd", [False, pytest.param(True, marks=pytest.mark.etcd)])
OLD = RELEASES["0.9"]
BINDING_TERMS = [{"tenant": "acme"}, {"expire_s": 600}, {"copies": 2}]


def assert_sound(*replicas):
    for counts in (chats.counts() for chats in replicas):
        assert counts["hit"] and not (counts["wrong"] or counts["lost"] or counts["disagreed"])


def assert_shares_the_chats(fleet, python, seed):
    """Another replica has served them, so even their first turns hit."""
    chats = fleet.chats(python, seed)
    chats.serve(30)
    counts = chats.counts()
    chats.close()
    assert counts["hit"] > 0.9 * counts["wanted"] and not counts["wrong"]


@in_both
@pytest.mark.cores(2)
@pytest.mark.parametrize("terms", [{}, {"expire_s": 3000}], ids=["lasting", "expiring"])
def test_a_roll_under_load_loses_no_block(fleet, in_etcd, monkeypatch, terms):
    """A store of 0.12 has earlier formats until its own upgrade is finished. Each sort of store is
    rolled from both states."""
    if in_etcd:
        monkeypatch.setenv("KVPACT_SECRET", "the same for both releases")
    fleet.found(4, in_etcd, disks=True)
    if bool(terms) == in_etcd:
        assert fleet.command("upgrade", python=LAST).returncode == 0
    old, new = replicas = fleet.chats(LAST, "old", terms), fleet.chats(NEW, "new", terms)
    for chats in replicas:
        chats.serve(100)
    for node in fleet.nodes:
        refused = fleet.command("upgrade")
        assert refused.returncode == 2 and "still runs 0.12" in refused.stderr
        fleet.restart(node, NEW)
        for chats in replicas:
            chats.serve(30)
        eventually(lambda node=node: node.stats().hits and node.stats().published, 30)
    assert fleet.command("upgrade").returncode == 0
    for chats in replicas:
        chats.serve(50)
    assert_sound(old, new)
    assert_shares_the_chats(fleet, NEW, "old")
    assert_shares_the_chats(fleet, LAST, "new")


@in_both
@pytest.mark.cores(2)
def test_terms_hold_at_each_step_from_the_last_release_and_back(fleet, in_etcd):
    fleet.found(3, in_etcd, disks=True, python=LAST)
    numbers, stored = count(), []

    def stores_more_and_has_all():
        replica = fleet.replica(2, 16)
        for terms in [*BINDING_TERMS, {"retain_s": 600}]:
            label = next(numbers)
            replica.fill(0, label)
            keys = [b"%d %d" % (label, n) for n in range(16)]
            done = replica.run("offload", keys, [0] * 16, **terms)
            assert all(done.ok), (terms, done.reasons)
            stored.append((label, done.exact_keys))
        assert all(done.retained)
        for label, keys in stored:
            assert all(replica.run("reload", keys, range(16)).ok)
            assert all(replica.holds(slot, label) for slot in range(16))
        replica.close()

    stores_more_and_has_all()
    for python in (NEW, LAST, NEW):
        for node in fleet.nodes:
            fleet.restart(node, python)
            stores_more_and_has_all()
    assert "the upgrade is not finished" in fleet.command("status").stdout
    assert fleet.command("upgrade").returncode == 0
    stores_more_and_has_all()

    (node := fleet.nodes[0]).kill()
    back = subprocess.run([LAST, *node.command[1:]], capture_output=True, text=True, timeout=60)
    assert back.returncode == 2 and "data format version 11" in back.stderr


@in_both
def test_a_node_can_go_back_until_the_upgrade_is_finished(fleet, in_etcd):
    fleet.found(2, in_etcd, disks=True)
    for node in fleet.nodes:
        fleet.restart(node, NEW)
    replica, keys = fleet.replica(2), [b"%d" % n for n in range(16)]
    for slot in range(16):
        replica.fill(slot, slot)
    done = replica.run("offload", keys, range(16), retain_s=600, expire_s=3000)
    assert all(done.ok) and all(done.retained)
    eventually(lambda: sum(node.stats().disk_blocks for node in fleet.nodes) == 16)
    assert "the upgrade is not finished" in fleet.command("status").stdout

    for node in fleet.nodes:
        fleet.restart(node, LAST)
    eventually(lambda: sum(node.stats().disk_blocks for node in fleet.nodes) == 16)
    assert sum(node.stats().blocks for node in fleet.nodes) == 16
    reader = fleet.replica(2)
    assert all(reader.run("reload", done.exact_keys, range(16)).ok)
    assert all(reader.holds(slot, slot) for slot in range(16))

    for number, node in enumerate(fleet.nodes):  # and from the drives alone
        fleet.stop(node)
        (fleet.root / f"node-{number}" / BLOCKS).unlink()
        node.start()
    reader = fleet.replica(2)
    eventually(lambda: all(reader.run("reload", done.exact_keys, range(16)).ok), 60)
    assert all(reader.holds(slot, slot) for slot in range(16))
    assert sum(node.stats().disk_blocks for node in fleet.nodes) == 16


def stopped_and_upgraded(fleet, nodes, in_etcd, *flags):
    """A store of release 0.9, all of whose nodes then start with this one. `flags` are by node."""
    fleet.found(nodes, in_etcd, python=OLD)
    for node in fleet.nodes:
        fleet.stop(node)
    for node, more in zip_longest(fleet.nodes, flags, fillvalue=[]):
        node.command = [NEW, *node.command[1:], *more]
        node.start()
    eventually(lambda: not any(node.stats().obstacle for node in fleet.nodes), 60)


@in_both
def test_terms_are_refused_until_the_upgrade_is_finished_and_then_hold(fleet, in_etcd):
    stopped_and_upgraded(fleet, 2, in_etcd)
    replica = fleet.replica(2, 32)

    def offload(terms):
        keys = [f"{terms} {n}".encode() for n in range(32)]
        return replica.run("offload", keys, range(32), if_absent=True, **terms)

    for terms in BINDING_TERMS:
        assert set(offload(terms).reasons) == {Reason.UNSUPPORTED}
    assert not any(node.stats().blocks or node.stats().staged_writes for node in fleet.nodes)
    assert fleet.command("upgrade").returncode == 0
    for terms in BINDING_TERMS:  # on a link that has been open all along, too
        eventually(lambda terms=terms: all(offload(terms).ok), 30)
    assert "not finished" not in fleet.command("status").stdout

    (node := fleet.nodes[0]).kill()
    back = subprocess.run([OLD, *node.command[1:]], capture_output=True, text=True, timeout=60)
    assert back.returncode == 2 and "data format version 11" in back.stderr
    node.start()
    eventually(lambda: set(offload({"tenant": "acme"}).verdicts) == {Verdict.HIT}, 30)
    assert not node.stats().published


@in_both
def test_racks_count_only_once_the_upgrade_is_finished(fleet, in_etcd):
    stopped_and_upgraded(fleet, 4, in_etcd, *[["--rack", f"rack {n % 2}"] for n in range(4)])
    (chats := fleet.chats(NEW, "new")).serve(100)
    assert_shares_the_chats(fleet, LAST, "new")
    chats.close()
    replica, names = fleet.replica(1, 64), count()

    def racks_of_a_new_run():
        before = [node.stats().slices_in for node in fleet.nodes]
        keys = replica.run("match", [b"%d" % next(names) for _ in range(64)]).keys
        assert all(replica.run("offload", keys, range(64)).ok)
        return {n % 2 for n, node in enumerate(fleet.nodes) if node.stats().slices_in > before[n]}

    assert any(len(racks_of_a_new_run()) == 2 for _ in range(20))
    assert fleet.command("upgrade").returncode == 0
    eventually(lambda: all(len(racks_of_a_new_run()) == 1 for _ in range(20)), 30)


@pytest.mark.parametrize("founder", [OLD, NEW], ids=["upgraded", "new"])
def test_drives_alone_keep_a_listed_nodes_level(fleet, tmp_path, founder):
    """K515. Each start has a new cache folder, as after a reboot of a machine without a home."""
    node = fleet.add_node("16MiB", "--disk", tmp_path / "disk", "--disk-capacity", "16MiB")
    node.command[0], numbers = founder, count(1)
    fleet.start()
    eventually(lambda: node.stats().drives_well, 30)

    def retains_under(python):
        node.env["XDG_CACHE_HOME"] = str(tmp_path / str(number := next(numbers)))
        fleet.restart(node, python)
        eventually(lambda: node.stats().drives_well, 30)
        done = fleet.replica(1).run("offload", [b"%d" % number], [0], retain_s=600)
        eventually(lambda: node.stats().disk_blocks == number, 30)
        return done.retained[0]

    if founder == OLD:
        assert not any(map(retains_under, (NEW, LAST, NEW)))
        eventually(lambda: fleet.command("upgrade").returncode == 0, 30)
    assert retains_under(NEW)


def test_status_shows_both_releases(fleet):
    fleet.found(2, in_etcd=False)
    fleet.restart(fleet.nodes[0], NEW)
    status = json.loads(fleet.command("status", "--json", "--timeout", "60").stdout)
    assert {node["release"] for node in status["nodes"]} == {"0.12.0", RELEASE}
    assert "releases differ" in fleet.command("status", "--timeout", "60").stdout


def test_status_counts_the_links_of_older_replicas(fleet):
    node = fleet.node()
    fleet.replica(2)
    assert "earlier release" not in fleet.command("status").stdout
    (old := fleet.chats(LAST, "old")).serve(1)
    assert "replicas of an earlier release have 1 links" in fleet.command("status").stdout
    old.close()
    eventually(lambda: not node.stats().older_links)


@pytest.mark.etcd
@pytest.mark.cores(2)
def test_blocks_are_handed_between_releases_both_ways(fleet):
    fleet.found(2, in_etcd=True)
    replicas = fleet.chats(LAST, "old"), fleet.chats(NEW, "new")
    for chats in replicas:
        chats.serve(100)
    joiner = fleet.node("256MiB", "--data-dir", fleet.root / "joiner")
    fleet.etcd.wait_formed(3, fleet.nodes)
    eventually(lambda: joiner.stats().blocks > joiner.stats().published, 30)
    assert joiner.stats().level_in_force < joiner.stats().level
    assert fleet.command("drain", joiner.address).returncode == 0
    joiner.process.wait(60)
    assert_sound(*replicas)
    assert_shares_the_chats(fleet, NEW, "old")


@pytest.mark.etcd
@pytest.mark.parametrize("slip", ["a mistyped name", "no --join"])
def test_a_slip_in_one_nodes_start_finishes_no_upgrade(fleet, slip):
    """K851."""
    fleet.found(2, in_etcd=True, python=LAST)
    is_new = slip == "no --join"
    node = fleet.add_node("16MiB", "--data-dir", fleet.root / "new") if is_new else fleet.nodes[0]
    right, at = list(node.command), node.command.index("--join")
    node.command[at : at + 2] = [] if is_new else ["--join", fleet.url + "x"]
    node.start() if is_new else fleet.restart(node, NEW)
    node.command[:] = right
    fleet.restart(node, NEW)
    (admin := fleet.etcd.admin()).wait_even(len(fleet.nodes), 10)
    time.sleep(1)  # in which it edits the map
    assert not admin.snapshot().map.drained
    if not is_new:
        fleet.restart(node, LAST)


@pytest.mark.parametrize("kept", ["directory and drive", "drive"])
def test_a_listed_node_that_starts_empty_can_go_back_with_its_blocks(fleet, kept):
    """K732."""
    fleet.found(2, in_etcd=False, disks=True, python=LAST)
    (node := fleet.nodes[0]).kill()
    shutil.rmtree(fleet.root / "node-0"), shutil.rmtree(fleet.root / "disk-0")
    node.command[0] = NEW
    node.start()
    replica, stored = fleet.replica(1, 16), []
    for number, terms in enumerate([{}, *BINDING_TERMS]):
        keys = [b"%d %d" % (number, n) for n in range(16)]
        stored.append(replica.run("offload", keys, range(16), **terms).exact_keys)
    replica.close()
    fleet.restart(node, NEW)
    assert node.stats().level_in_force == node.stats().level
    if kept == "drive":
        node.kill()
        shutil.rmtree(fleet.root / "node-0")
        node.start()
    fleet.restart(node, LAST)
    eventually(lambda: node.stats().disk_blocks, 30)
    replica = fleet.replica(1, 16)
    assert all(all(replica.run("reload", keys, range(16)).ok) for keys in stored)


@pytest.mark.etcd
@pytest.mark.parametrize("mishap", ["founded anew", "an upgrade's entry comes back"])
def test_only_the_command_has_nodes_of_the_last_release_drained(fleet, mishap):
    """K851 and K712."""
    fleet.found(1, in_etcd=True, python=NEW if mishap == "founded anew" else LAST)
    first, admin = fleet.nodes[0], fleet.etcd.admin()
    fleet.restart(first, NEW)
    (old := fleet.add_node("256MiB")).command[0] = LAST
    old.start()
    admin.wait_even(2, 10)
    if mishap == "founded anew":
        fleet.restart(first, LAST), fleet.restart(first, NEW)
    else:
        admin.revoke(upgrade_to(LEVEL))
    time.sleep(2)  # in which it edits the map
    assert not admin.snapshot().map.drained

    fleet.restart(old, NEW)
    eventually(lambda: fleet.command("upgrade").returncode == 0, 30)
    old.kill()
    old.command[0] = LAST
    old.start()
    old.end_expected = True
    eventually(lambda: admin.snapshot().map.outdated, 30)
