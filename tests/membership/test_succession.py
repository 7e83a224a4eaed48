"""Newcomers that take over from all members, which a restore of etcd could hide from those."""

import time
from unittest.mock import patch

import pytest
from cluster import eventually
from membership.blocks import offload, settled_hits, store_all
from membership.test_standing import real
from planted import assert_caught
from proxy import Proxy

from kvpact.cli import main
from kvpact.membership import succession
from kvpact.membership.storemap import is_even
from kvpact.membership.timing import LEASE_S, RESTART_S
from simulation.membership import World, simulate
from simulation.membership.stories import FAILOVER_S, FORMED_S, usurpers


@pytest.fixture
def world():
    world = World(0)
    world.clock.run(FORMED_S)
    assert world.everywhere(world.write)
    yield world
    for node in world.nodes:
        node.end()


def wait(world, seconds=3 * FAILOVER_S):
    world.clock.run(world.clock.now + seconds)


def replace_all(world):
    for node in (founders := world.living()):
        node.alive = False
    world.join()
    wait(world)
    return founders


@pytest.mark.parametrize(
    "seeds", [range(3), pytest.param(range(3, 60), marks=pytest.mark.slow)], ids=["few", "many"]
)
def test_members_that_return_with_a_backup_serve_no_replaced_write(seeds):
    assert all(simulate(seed, story=usurpers)["hit"] for seed in seeds)


def test_that_story_catches_newcomers_that_need_no_witness():
    def bug():
        return patch.object(succession, "is_witnessed", lambda _: True)

    assert_caught(bug, "one write", lambda seed: simulate(seed, story=usurpers), 40)


def test_a_backups_nodes_serve_no_replaced_write_while_their_successor_is_down(world):
    backup, founders = world.etcd.backup(), replace_all(world)
    world.everywhere(world.write)
    world.nodes[-1].alive = False
    world.restore(backup, 6)
    for node in founders:
        world.start(node, with_blocks=True)
    wait(world)
    assert world.everywhere(world.read, 0)  # which checks each hit


@pytest.mark.xfail(reason="K211", strict=True, raises=AssertionError)
def test_newcomers_store_plain_keys_after_all_members_have_died(world):
    replace_all(world)
    assert world.everywhere(world.write)


def test_placed_keys_and_fair_shares_wait_for_no_earlier_member(world):
    replace_all(world)
    world.join()
    wait(world, FAILOVER_S)
    snapshot = world.snapshot()
    assert len(snapshot.map.nodes) == 2
    assert is_even(snapshot.map, snapshot.capacities(snapshot.nodes))
    assert world.placed.everywhere(snapshot.map, snapshot.map, write=True)
    assert not any(world.write(node, b, 0) for node in world.living() for b in world.blocks)


@pytest.mark.parametrize("sign", ["back", "back empty", "rebooted", "drained", "given up"])
def test_one_member_that_is_back_or_gone_for_good_ends_the_wait(world, sign):
    founder = replace_all(world)[0]
    if sign.startswith("back"):
        world.start(founder, with_blocks=sign == "back")
    elif sign == "rebooted":
        follows = founder.directory.arena_id
        founder.applicant = founder.applicant._replace(socket_id="another", follows=follows)
        world.start(founder, with_blocks=False)
    elif sign == "drained":
        world.drain(founder)
    else:
        world.give_up_on_departed()
    wait(world, FAILOVER_S)
    assert world.everywhere(world.write)


def test_nodes_that_were_stopped_without_a_directory_are_not_waited_for(world):
    for node in world.living():
        world.restart(node, 0, with_blocks=False)
        node.applicant = node.applicant._replace(keeps_blocks=False)
    wait(world)
    for node in world.living():
        node.stop_for_restart()
    world.join()
    wait(world, RESTART_S + FAILOVER_S)
    assert world.everywhere(world.write)


@real
@pytest.mark.parametrize("successor", ["elsewhere", "at its address", "on its machine"])
def test_status_names_the_command_that_ends_the_wait(store, cluster, tmp_path, capsys, successor):
    """A node that finds the earlier one's note, as after a reboot, needs no command."""
    front = cluster.enter_context(Proxy(""))
    flags = "--join", store.url, "--advertise", front.address
    old = cluster.node("64MiB", *flags)
    front.target = old.address
    store_all(replica := store.replica(), "old")
    old.kill()
    if successor == "elsewhere":
        store.node()
    else:
        env = {"XDG_CACHE_HOME": str(tmp_path / "other")} if successor == "at its address" else {}
        front.target = cluster.node("64MiB", *flags, env=env).address
    if successor != "on its machine":
        eventually(lambda: store.map.departed, 40)
        time.sleep(LEASE_S + 1)
        assert not any(offload(replica, "new").ok)
        assert main(["status", "--store", store.url, "--interval", "0.05"]) == 1
        assert f"kvpact drain {front.address} --gone" in capsys.readouterr().out
        assert main(["drain", front.address, "--gone", "--store", store.url]) == 0
    assert settled_hits(replica, "old", 40) == 0
    store_all(replica, "new")
