"""Real nodes that start before a drive answers, or before it is mounted."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from cluster import eventually
from disk.nodes import Stored, disk_flags, quiet_folder
from membership.blocks import refusal, stop
from msgspec import msgpack
from raw import RawLink
from searching import kvpact

from kvpact.harness.cluster.drive import Drive, Sickness
from kvpact.node.disk.file import LOG_NAME, NAME, DriveFile
from kvpact.node.volume.volume import NO_ID
from kvpact.protocol.messages import NodeGreeting
from kvpact.protocol.version import TERMS_LEVEL

pytestmark = [pytest.mark.slow, pytest.mark.cores(2), pytest.mark.usefixtures("own_drives")]


@pytest.fixture
def drive(tmp_path):
    with Drive(tmp_path / "drive", 40 << 20) as drive:
        yield drive


def rebooted(cluster, drive):
    """A stopped node whose blocks and id are only on that drive, with its data directory."""
    data = quiet_folder(cluster) / "data"
    node = cluster.node("1MiB", *disk_flags(drive.folder), "--data-dir", data)
    blocks = Stored(replica := cluster.replica(1), 16, node)
    replica.close()
    stop(node)
    header = (data / "kvpact.json").read_text()
    shutil.rmtree(data)
    return node, blocks, lambda: (data / "kvpact.json").read_text() == header


def serves(cluster, node, blocks):
    eventually(lambda: (stats := node.stats()).drives_well == stats.drives)
    hits = blocks.hits(replica := cluster.replica(1))
    replica.close()
    return hits == 16


@pytest.mark.parametrize("keeps_cache", [True, False])
def test_a_drive_that_hangs_at_boot_still_names_the_node(
    drive, cluster, own_cache_folder, keeps_cache
):
    node, blocks, has_its_id = rebooted(cluster, drive)
    node.command += ["--disk", str(quiet_folder(cluster))]
    if not keeps_cache:
        shutil.rmtree(own_cache_folder, ignore_errors=True)
    with drive.sick(Sickness(hung=True)):
        time.sleep(0.2)
        node.start()
    assert serves(cluster, node, blocks)
    stop(node)
    node.start()
    assert serves(cluster, node, blocks) and has_its_id()


def test_a_bare_mount_point_is_not_taken_for_a_new_drive(drive, cluster):
    node, blocks, has_its_id = rebooted(cluster, drive)
    drive.cut_power()
    node.start()
    eventually(lambda: "is not mounted" in node.stats().disk_trouble)
    assert not list(drive.folder.iterdir())
    drive.power_on()
    assert serves(cluster, node, blocks)
    data = Path(node.command[node.command.index("--data-dir") + 1])
    assert NO_ID.hex() not in (data / "kvpact.json").read_text()  # which 0.10 would refuse
    stop(node)
    node.start()
    assert serves(cluster, node, blocks) and has_its_id()


def test_a_drive_that_is_mounted_over_the_open_one_is_left_alone(drive, cluster, own_cache_folder):
    node = cluster.node("1MiB", *disk_flags(drive.folder))
    stop(node)
    log = (drive.folder / LOG_NAME).read_bytes()
    drive.cut_power()
    shutil.rmtree(own_cache_folder, ignore_errors=True)
    node.start()
    eventually(lambda: node.stats().drives_well)
    drive.power_on()
    assert kvpact("quota", "acme", "1GiB", "--store", cluster.store).returncode == 1
    assert "mounted over it" in node.stats().disk_trouble
    assert (drive.folder / LOG_NAME).read_bytes() == log


def test_a_data_directory_that_is_not_mounted_is_refused(drive, cluster):
    stop(node := cluster.node("1MiB", "--data-dir", drive.folder / "data"))
    drive.cut_power()
    assert "is not mounted" in refusal(node) and not list(drive.folder.iterdir())


@pytest.mark.parametrize("name", [NAME, LOG_NAME])
def test_a_drives_file_of_another_user_is_refused(cluster, name):
    (path := quiet_folder(cluster) / name).touch(0o666)
    os.chown(path, 65534, 65534)
    assert "of this user's" in refusal(cluster.add_node("1MiB", *disk_flags(path.parent)))


@pytest.mark.parametrize("flag", ["--disk", "--data-dir"])
@pytest.mark.parametrize("end", ["\r", " ", ",/other"])
def test_a_misread_path_makes_no_folder(cluster, flag, end):
    root = quiet_folder(cluster)
    node = cluster.add_node("1MiB", *disk_flags(root / "a"), flag, f"{root}/b{end}")
    assert flag in refusal(node) and not list(root.iterdir())


def test_a_drive_whose_file_was_removed_saves_nothing(tmp_path):
    with DriveFile(tmp_path) as file, pytest.raises(OSError, match="was removed"):
        (tmp_path / NAME).unlink(), file.sync()


def test_a_drive_that_does_not_fit_takes_no_space_even_for_a_moment(drive, monkeypatch):
    monkeypatch.delattr(os, "posix_fallocate")
    with DriveFile(drive.folder) as file, pytest.raises(OSError, match="No space"):
        file.resize(1 << 30)


def test_a_sparse_copy_of_a_drive_takes_its_space_again(cluster):
    stop(node := cluster.node("1MiB", *disk_flags(root := quiet_folder(cluster))))
    subprocess.run(["fallocate", "-p", "-o", "4M", "-l", "16M", root / NAME], check=True)
    node.start()
    eventually(lambda: node.stats().drives_well)
    assert (root / NAME).stat().st_blocks * 512 >= 32 << 20


def test_a_node_with_a_dead_drive_keeps_its_guess_and_finishes_no_upgrade(
    drive, cluster, own_cache_folder
):
    subprocess.run(["mount", "-o", "remount,ro", drive.folder], check=True)
    node = cluster.node("1MiB", *disk_flags(drive.folder), "--data-dir", quiet_folder(cluster))

    def greeting():
        with RawLink(node.address) as link:
            return msgpack.decode(link.shake_hands().greeting, type=NodeGreeting)

    first = greeting()
    stop(node), shutil.rmtree(own_cache_folder), node.start()
    assert (greeting().volume, first.level_in_force) == (first.volume, TERMS_LEVEL)
