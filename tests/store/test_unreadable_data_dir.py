"""A data directory on a disk that cannot read it."""

import errno
import os
import time

import pytest
from membership.blocks import stop
from raw import RawClient, block_id

from kvpact.harness.cluster.drive import Drive, Sickness
from kvpact.node.volume.directory import BLOCKS, DataDirectory


def store_one(node):
    with RawClient(node.address) as client:
        client.store(block_id("a"), b"a" * 100)


@pytest.mark.slow
def test_an_unreadable_block_does_not_kill_its_node(cluster, tmp_path, own_drives):
    drive = cluster.enter_context(Drive(tmp_path / "drive", 40 << 20))
    store_one(node := cluster.node("1MiB", "--data-dir", drive.folder))
    stop(node), node.start(), node.stats()
    with (drive.folder / BLOCKS).open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    with drive.sick(Sickness(failing=True)), RawClient(node.address) as client:
        time.sleep(0.2)
        assert client.get(block_id("a"), 100) in (bytes(100), b"a" * 100)  # zeros fail the checksum
    node.kill(), drive.cut_power(), drive.power_on()
    assert b"a" * 100 in (drive.folder / BLOCKS).read_bytes()


@pytest.mark.slow
@pytest.mark.parametrize(("errors", "blocks"), [(1, 1), (99, 0)])
def test_an_unreadable_ledger_costs_its_blocks_only_if_that_lasts(
    cluster, tmp_path, own_drives, monkeypatch, errors, blocks
):
    drive = cluster.enter_context(Drive(tmp_path / "drive", 40 << 20))
    store_one(node := cluster.node("1MiB", "--data-dir", drive.folder))
    stop(node)
    read, left = os.pread, [OSError(errno.EIO, "as planned")] * errors

    def fail(*arguments):
        if left:
            raise left.pop()
        return read(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", fail)
        with DataDirectory(drive.folder, 1 << 20) as directory:
            assert directory.saved.blocks == blocks
