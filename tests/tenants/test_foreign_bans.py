"""Bans that a node got under another fixed list hide this list's blocks, and destroy none.

A rank passes over a node that is slow to answer, so these tests wait for the notices to arrive.
tests/simulated/test_foreign_bans.py shows that they come before the first read.
"""

import os
import shutil
import time
from contextlib import suppress
from subprocess import CalledProcessError

import pytest
from backups import from_afar
from cluster import NAMESPACE, eventually
from disk.nodes import disk_flags, quiet_folder
from membership.blocks import stop
from searching import names
from tenants.test_changed_lists import hides, id_of, listed, run

from kvpact import Reason, Verdict
from kvpact.cli.revoking import ask_about
from kvpact.cli.survey import FOREIGN_BANS, Survey
from kvpact.keys.identity import tenant_id
from kvpact.net.query import ask_nodes
from kvpact.protocol.messages import Revoke
from kvpact.protocol.revocations import erasure
from kvpact.store_option.locator import parse_store

pytestmark = pytest.mark.slow

COUNT = 64
KEYS, SLOTS = names(COUNT), range(COUNT)
ERASE = "erase", "acme", "--yes"
RETIRE = "retire", "g1", "--force"
BANS = {"tenant": ERASE, "generation": RETIRE, "model": (*RETIRE, "--model", NAMESPACE.model)}
ANSWERS = {None, Reason.ABSENT}  # any other reason says that a node was slow


class Machine:
    """A node whose files all lie in one folder."""

    def __init__(self, cluster, has_drive):
        self.folder = folder = quiet_folder(cluster)
        (folder / "drive").mkdir()
        flags = "--data-dir", folder / "data", *disk_flags(folder / "drive") * has_drive
        self.node = cluster.node("4MiB", *flags, env={"XDG_CACHE_HOME": str(folder / "cache")})
        self.address = self.node.address

    def restart_without(self, *lost):
        stop(self.node)
        for name in lost:
            shutil.rmtree(self.folder / name, ignore_errors=True)
        (self.folder / "drive").mkdir(exist_ok=True)
        self.node.start()

    def empty(self):
        self.restart_without("data", "cache", "drive")


class Story:
    """Replicas use `own,shared`, and then `shared,other`, where there is a ban."""

    def __init__(self, cluster, tmp_path, has_drives=False):
        self.cluster, self.tmp_path = cluster, tmp_path
        self.own, self.shared = Machine(cluster, has_drives), Machine(cluster, has_drives)
        self.other, self.store = cluster.node(), listed(self.own, self.shared)
        replica = self.replica()
        self.keys = store(replica, "acme").exact_keys
        self.spared = store(replica, "other").exact_keys
        replica.close()
        self.held = eventually(self._all_published, 60)[self.own.address]
        assert self.held

    def _holdings(self):
        held = ask_about(parse_store(self.store), tenant_id("acme"))
        return {node: each.blocks for node, each in held.items()}

    def _all_published(self):
        held = self._holdings()
        return sum(held.values()) == COUNT and held

    def held_by_own(self):
        def ask():
            held = self._holdings()
            return self.own.address in held and held

        return eventually(ask, 60)[self.own.address]

    def replica(self):
        return self.cluster.replica(1, COUNT, store=self.store)

    def ban(self, *command):
        used(self.cluster, self.shared, self.other).close()
        confirm(self.tmp_path, listed(self.shared, self.other), *command, "--gone")

    def told_replica(self):
        replica = self.replica()
        eventually(lambda: hides(self.own, self.store), 60)
        return replica

    def blamed(self):
        nodes = Survey(self.store, 30).look().nodes
        return [node.address for node in nodes if FOREIGN_BANS in (node.cause or "")]


def store(replica, tenant, **terms):
    def offload():
        done = replica.run("offload", KEYS, SLOTS, tenant=tenant, if_absent=True, **terms)
        return all(done.ok) and done

    return eventually(offload, 60)


def used(cluster, *nodes):
    store(replica := cluster.replica(1, COUNT, store=listed(*nodes)), "acme")
    return replica


def confirm(folder, nodes, *command):
    """A command fails while a node is silent, and is then to be run again."""

    def attempt():
        with suppress(CalledProcessError):
            return from_afar(folder, nodes, *command) or True

    eventually(attempt, 90)


def found(replica, keys, tenant=None):
    """The most that a reload or a lookup finds, once the nodes answer."""

    def ask():
        calls = [
            replica.run("reload", keys, SLOTS, tenant=tenant),
            replica.run("lookup", keys, tenant=tenant),
        ]
        return all(ANSWERS.issuperset(done.reasons) for done in calls) and calls

    return max(sum(done.ok) for done in eventually(ask, 60))


@pytest.mark.parametrize("ban", BANS)
def test_a_lent_nodes_ban_hides_blocks_until_it_is_emptied(cluster, tmp_path, ban):
    """K890, and K853 for a list of two."""
    story = Story(cluster, tmp_path)
    story.ban(*BANS[ban])
    replica = story.told_replica()
    assert found(replica, story.keys) == 0 == found(replica, KEYS, "acme")
    assert found(replica, story.spared) == COUNT * (ban == "tenant")
    assert story.held_by_own() == story.held
    assert story.blamed() == [story.shared.address]
    assert story.own.node.stats().hidden_by_foreign_bans
    story.shared.empty()
    eventually(lambda: sum(replica.run("reload", story.keys, SLOTS).ok) == story.held, 60)
    assert not story.blamed()


def test_a_ban_that_is_repeated_destroys_the_blocks_and_blames_nobody(cluster, tmp_path):
    story = Story(cluster, tmp_path)
    story.ban(*ERASE)
    assert not found(story.told_replica(), story.keys) and story.blamed()
    confirm(tmp_path, f"{story.store},{story.other.address}", *ERASE)
    eventually(lambda: story.held_by_own() == 0 and not story.blamed())


def test_the_tenant_stores_anew_beside_its_hidden_blocks(cluster, tmp_path):
    story = Story(cluster, tmp_path)
    story.ban(*ERASE)
    replica = story.told_replica()
    for slot in SLOTS:
        replica.fill(slot, ("new", slot))
    keys = store(replica, "acme").exact_keys
    assert set(keys).isdisjoint(story.keys) and not found(replica, story.keys)
    assert found(replica, KEYS, "acme") == COUNT
    assert all(replica.holds(slot, ("new", slot)) for slot in SLOTS)


def test_a_hidden_generation_is_refused_by_every_node(cluster, tmp_path):
    story = Story(cluster, tmp_path)
    story.ban(*RETIRE)
    done = story.told_replica().run("offload", names(COUNT, "new"), SLOTS)
    assert Verdict.STORED not in done.verdicts


def test_a_match_finds_no_hidden_block(cluster, tmp_path):
    story = Story(cluster, tmp_path)
    writer, chains = story.replica(), [names(4, f"chain {n} ") for n in range(32)]
    for chain in chains:
        eventually(lambda c=chain: _store_chain(writer, c), 60)
    writer.close()
    story.ban(*ERASE)
    reader = story.told_replica()
    assert not any(reader.run("match", chain, tenant="acme").leading_hits for chain in chains)


def _store_chain(replica, chain):
    keys = replica.run("match", chain, tenant="acme").keys
    return keys and all(replica.run("offload", keys, range(len(chain))).ok)


def test_blocks_on_a_drive_stay_hidden_through_a_restart_while_the_node_with_the_ban_is_away(
    cluster, tmp_path
):
    story = Story(cluster, tmp_path, has_drives=True)
    eventually(lambda: (stats := story.own.node.stats()).disk_blocks == stats.blocks, 60)
    story.ban(*ERASE)
    story.told_replica().close()
    stop(story.shared.node)
    story.own.restart_without("data")
    shutil.rmtree(os.path.join(os.environ["XDG_CACHE_HOME"], "kvpact"))  # the rank's copy
    replica = story.replica()
    eventually(lambda: any(replica.run("reload", story.spared, SLOTS).ok), 60)
    assert not any(replica.run("reload", story.keys, SLOTS).ok)


def test_a_node_that_has_forgotten_the_list_still_tells_it_of_the_ban(cluster):
    """K853."""
    kept, out, spare = (cluster.node() for _ in range(3))
    writer = cluster.replica(1, COUNT, store=listed(kept, out))
    keys = store(writer, "acme").exact_keys
    writer.close(), stop(kept), kept.start()
    cluster.replica(1, store=listed(kept, spare))
    eventually(lambda: run(" ".join(ERASE), kept, spare) == 0, 60)
    reader = cluster.replica(1, COUNT, store=listed(kept, out))
    eventually(lambda: hides(out, listed(kept, out)), 60)
    assert not found(reader, keys) and out.stats().blocks


def test_a_spare_that_was_refilled_after_a_return_serves_nothing_erased(cluster):
    """K954."""
    kept, out, spare = (cluster.node() for _ in range(3))
    used(cluster, kept, out).close()
    later = cluster.replica(1, COUNT, store=listed(kept, spare))
    keys = store(later, "acme", copies=2).exact_keys
    later.close(), stop(spare)
    used(cluster, kept, out).close()
    spare.start()
    eventually(lambda: spare.stats().blocks == COUNT, 60)
    # What `kvpact erase --gone` sends, which it does only ten minutes after such a return.
    ban = Revoke(1, erasure(tenant_id("acme"), int(time.time()) + 1))
    ask_nodes([kept.address, out.address], ban, None, 30, id_of(listed(kept, out)))
    eventually(lambda: not kept.stats().blocks)
    replica = cluster.replica(1, COUNT, store=listed(kept, spare))
    eventually(lambda: hides(spare, listed(kept, spare)), 60)
    assert not found(replica, keys) and spare.stats().blocks == COUNT


def test_giving_up_on_a_node_that_still_has_blocks_says_so(cluster, tmp_path, capsys):
    story = Story(cluster, tmp_path)
    used(cluster, story.shared, story.other)
    eventually(lambda: run("erase acme --yes --gone", story.shared, story.other) == 0, 60)
    assert f"{story.own.address} still runs, and has blocks" in capsys.readouterr().err
