"""A data directory on a disk that cannot read it."""

import ctypes
import errno
import mmap
import os
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from cluster import eventually
from membership.blocks import stop
from open_bugs import open_bug, promised
from parallel.stalls import NOTED_S
from raw import RawClient, block_id, get_request

from kvpact.harness.cluster.drive import Drive, Sickness
from kvpact.net.query import ask_nodes
from kvpact.node.volume.directory import BLOCKS, DataDirectory
from kvpact.protocol.messages import Answer
from kvpact.protocol.queries import AskStats, NodeStats


def store_one(node):
    with RawClient(node.address) as client:
        client.store(block_id("a"), b"a" * 100)


def is_dropped(file, page):
    """The kernel may pass over the advice, so this asks it what is left."""
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    mapped, cached = np.memmap(file, mode="r"), ctypes.c_ubyte()
    address = ctypes.c_void_p(mapped.ctypes.data + page * mmap.PAGESIZE)
    assert not ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(cached))
    return not cached.value & 1


@pytest.fixture
def uncached(cluster, tmp_path, own_drives):
    """A node and its drive, from which it has yet to read its one block."""
    drive = cluster.enter_context(Drive(tmp_path / "drive", 40 << 20))
    store_one(node := cluster.node("1MiB", "--data-dir", drive.folder))
    stop(node), node.start(), node.stats()
    with (drive.folder / BLOCKS).open("rb") as file:
        page = file.read().index(b"a" * 100) // mmap.PAGESIZE
        subprocess.run(["sync", "-f", drive.folder], check=True)
        eventually(lambda: is_dropped(file, page))
    return node, drive


@pytest.mark.slow
@open_bug("K709")
def test_a_node_answers_others_while_it_cannot_read_a_block(uncached, stalls):
    node, drive = uncached
    with (
        RawClient(node.address) as client,
        stalls.watch() as call,
        drive.sick(Sickness(failing=True)),
    ):
        time.sleep(0.2)
        client.send(get_request(99, block_id("a"), 100))
        time.sleep(0.5)
        [answer] = ask_nodes([node.address], AskStats(0), None, 2.0)
        promised(isinstance(answer, NodeStats), "it stands still")
    call.skip_if_stalled(NOTED_S)  # the drive may have fallen sick only after the read


@pytest.mark.slow
def test_a_node_outlasts_a_read_error_with_its_blocks_and_its_files(uncached):
    node, drive = uncached
    with RawClient(node.address) as client:
        with drive.sick(Sickness(failing=True)):
            time.sleep(0.2)
            client.send(get_request(99, block_id("a"), 100))
            time.sleep(0.5)
        client.receive(Answer)
        assert client.slices == [b"a" * 100]
    assert b"rw-p" not in b"".join(
        line
        for line in Path(f"/proc/{node.process.pid}/maps").read_bytes().splitlines()
        if line.endswith(BLOCKS.encode())
    )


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
