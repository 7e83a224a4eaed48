"""Real nodes, on staged drives that fill up, slow down, hang, fail and lose power."""

import shutil
import time

import pytest
from cluster import eventually
from disk.nodes import Stored, await_commit, disk_flags, quiet_folder
from membership.blocks import stop
from raw import GENERATION, RawClient, is_retired, retire

from kvpact import Reason
from kvpact.cli import main
from kvpact.harness.cluster.drive import Drive, Sickness
from kvpact.protocol.messages import Revoke
from kvpact.protocol.revocations import retirement, store_id

pytestmark = [pytest.mark.slow, pytest.mark.cores(2), pytest.mark.usefixtures("own_drives")]


@pytest.fixture
def drive(tmp_path):
    with Drive(tmp_path / "drive", 40 << 20) as drive:
        yield drive


@pytest.mark.parametrize(
    "sickness",
    [Sickness(hung=True), Sickness(failing=True), Sickness(bytes_per_s=5000)],
    ids=["hung", "failing", "slow"],
)
def test_a_sick_drive_costs_only_its_own_blocks(drive, cluster, sickness):
    node = cluster.node("1MiB", *disk_flags(drive.folder, quiet_folder(cluster)))
    replica = cluster.replica(2, 64)
    eventually(lambda: node.stats().drives_well == 2)
    chains = [Stored(replica, 16, node) for _ in range(40)]
    with drive.sick(sickness):
        time.sleep(0.2)
        results = [chain.reload(replica) for chain in chains[:30]]
        assert {reason for done in results for reason in done.reasons} == {None, Reason.ABSENT}
        spared = [chain for chain, done in zip(chains, results, strict=False) if all(done.ok)]
        assert 0 < len(spared) < 30
        assert str(drive.folder) in node.stats().disk_trouble
        for _ in range(20):
            assert Stored(replica, 16).hits(replica) == 16
        assert all(chain.hits(replica) == 16 for chain in spared)
    if not sickness.failing:
        eventually(lambda: all(chain.hits(replica) == 16 for chain in chains))


def test_a_reload_that_gives_up_on_one_drive_still_gets_the_others_blocks(drive, cluster):
    node = cluster.node("1MiB", *disk_flags(drive.folder, quiet_folder(cluster)))
    replica = cluster.replica(2, 512)
    eventually(lambda: node.stats().drives_well == 2)
    keys = [key for _ in range(32) for key in Stored(replica, 16, node, at_once=16).exact_keys]
    with drive.sick(Sickness(hung=True)):
        time.sleep(0.2)
        first = replica.run("reload", keys[:384], range(384))
        assert 0 < sum(first.ok) < 384
        assert first.ok == replica.run("reload", keys[:384], range(384)).ok


def test_a_drive_that_is_slow_but_moves_gives_all_of_a_long_reload(drive, cluster):
    node = cluster.node("1GiB", *disk_flags(drive.folder))
    blocks = Stored(cluster.replica(2, 24, 1 << 19), 24, node)
    stop(node)
    node.start()
    eventually(lambda: node.stats().drives_well)
    with drive.sick(Sickness(bytes_per_s=12 << 20)):
        assert blocks.hits(cluster.replica(2, 24, 1 << 19)) == 24


def test_a_node_starts_and_serves_beside_a_drive_that_hangs(drive, cluster, tmp_path):
    node = cluster.node("1MiB", *disk_flags(drive.folder), "--data-dir", tmp_path / "data")
    blocks = Stored(cluster.replica(2, 256), 256, node, at_once=32)
    await_commit()
    node.kill()
    with drive.sick(Sickness(hung=True)):
        time.sleep(0.2)
        node.start()
        replica = cluster.replica(2, 256)
        assert Stored(replica, 8).hits(replica) == 8
        assert node.stats().drives_well == 0
    eventually(lambda: blocks.hits(replica) == 256)


def test_a_file_system_that_others_fill_costs_no_block_and_no_retirement(drive, cluster):
    node = cluster.node("1MiB", *disk_flags(drive.folder))
    eventually(lambda: node.stats().drives_well)
    drive.fill()
    replica = cluster.replica(2, 512)
    assert Stored(replica, 512, node, at_once=32).hits(replica) == 512
    retire(node.address, GENERATION)


def test_a_drive_that_is_full_at_the_start_is_used_once_it_has_room(drive, cluster):
    drive.fill()
    node = cluster.node("1MiB", *disk_flags(drive.folder))
    assert Stored(replica := cluster.replica(2), 8).hits(replica) == 8
    assert "No space left" in node.stats().disk_trouble
    drive.make_room()
    eventually(lambda: node.stats().disk_blocks == 8)


def test_blocks_and_a_confirmed_retirement_outlast_a_power_cut(drive, cluster, own_cache_folder):
    node = cluster.node("1MiB", *disk_flags(drive.folder))
    blocks = Stored(replica := cluster.replica(2, 512), 512, node, at_once=32)
    await_commit()
    unsynced = Stored(replica, 64, node, at_once=32)
    retire(node.address, GENERATION)
    drive.cut_power()
    node.kill()
    replica.close()
    shutil.rmtree(own_cache_folder)
    drive.power_on()
    node.start()
    assert is_retired(node.address, GENERATION)
    eventually(lambda: node.stats().drives_well)
    replica = cluster.replica(2, 512)
    assert blocks.hits(replica) == 512
    assert set(unsynced.reload(replica).reasons) <= {None, Reason.ABSENT}
    assert not node.stats().disk_damaged


def test_a_listed_node_confirms_no_revocation_that_a_hung_drive_lacks(drive, cluster, capsys):
    node = cluster.node("1MiB", *disk_flags(drive.folder))
    eventually(lambda: node.stats().drives_well)
    with RawClient(node.address, greeting=store_id(node.address)) as client:
        with drive.sick(Sickness(hung=True)):
            time.sleep(0.2)
            assert client.ask(Revoke(1, retirement(GENERATION))).codes
            assert is_retired(node.address, GENERATION)
            assert main(["retire", "other", "--force", "--store", cluster.store]) == 1
            assert f"{drive.folder}: writes of its log hang" in capsys.readouterr().err
        eventually(lambda: not client.ask(Revoke(1, retirement(GENERATION))).codes)
