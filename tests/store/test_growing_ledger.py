"""A directory's ledger takes more memory only to keep the newest tenth of the capacity."""

import os
import random
import socket
import subprocess
from array import array

import pytest
from durable import durable_node, remove_files_of
from indexes import held

from kvpact.store import ledger
from kvpact.store.directory import LEDGER, DataDirectory
from kvpact.wire.store_messages import Offload

CAPACITY_BYTES = 64 << 20


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener
        remove_files_of("{}:{}".format(*listener.getsockname()))


def store(index, block, ranks, size):
    staging = index.begin(Offload(block, b"g" * 16, 1, ranks, size), 0)
    for rank in range(ranks):
        outcome = index.staged(index.stage(staging, [0], [block], rank, 0), array("Q", [0]))
    index.settle(block, outcome)


def fill_a_small_ledger(folder, listener, monkeypatch, blocks):
    """As releases before 0.5 made it, and as 0.5 kept it."""
    with monkeypatch.context() as patches:
        patches.setattr(ledger, "MOST_GROWTH", 1)
        with DataDirectory(folder, CAPACITY_BYTES, listener) as directory:
            for block in blocks:
                store(directory.index, block, 64, 512)


@pytest.mark.slow
@pytest.mark.parametrize("earlier", [0, 1000])
def test_the_smallest_blocks_of_many_ranks_stay_for_a_tenth_of_the_capacity(
    tmp_path, listener, monkeypatch, earlier
):
    rng, tenth = random.Random(0), CAPACITY_BYTES // 10 // 512 - 1
    if blocks := [rng.randbytes(16) for _ in range(earlier)]:
        fill_a_small_ledger(tmp_path, listener, monkeypatch, blocks)
    for count in (tenth, 1000):
        with DataDirectory(tmp_path, CAPACITY_BYTES, listener) as directory:
            assert all(held(directory.index, blocks[-tenth:]))
            for _ in range(count):
                blocks.append(rng.randbytes(16))
                directory.index.clock_s = len(blocks)
                store(directory.index, blocks[-1], 64, 512)
            assert all(held(directory.index, blocks[-tenth:]))


def test_larger_blocks_leave_its_memory_as_it_was(tmp_path, listener):
    rng = random.Random(0)
    with DataDirectory(tmp_path, CAPACITY_BYTES, listener) as directory:
        before = (tmp_path / LEDGER).stat().st_blocks
        for _ in range(2 * CAPACITY_BYTES // 4096):
            store(directory.index, rng.randbytes(16), 1, 4096)
        assert (tmp_path / LEDGER).stat().st_blocks < 1.01 * before < CAPACITY_BYTES / 512 / 14


def test_a_small_ledger_stays_while_there_is_no_memory_to_enlarge_it(
    tmp_path, listener, monkeypatch
):
    fill_a_small_ledger(tmp_path, listener, monkeypatch, blocks := [bytes(range(16))])
    for free_bytes, version in [(0, 4), (1 << 30, 5)]:
        monkeypatch.setattr("kvpact.store.directory.available_bytes", lambda n=free_bytes: n)
        with DataDirectory(tmp_path, CAPACITY_BYTES, listener) as directory:
            assert all(held(directory.index, blocks))
        assert (tmp_path / LEDGER).stat().st_size == ledger.ledger_bytes(CAPACITY_BYTES, version)


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a disk")
def test_a_full_disk_does_not_kill_a_node_whose_ledger_was_read(cluster, tmp_path):
    """Reading ahead caches it in large pieces, of which one may reach into its hole."""
    image, disk = tmp_path / "image", tmp_path / "disk"
    mount = f"truncate -s 100M {image} && mkfs.ext4 -qm0 -b 4096 {image} && mount {image} {disk}"
    disk.mkdir()
    if subprocess.run(mount, shell=True).returncode:
        pytest.skip("no loop device")
    cluster.callback(subprocess.run, ["umount", "-l", disk])
    node = durable_node(cluster, disk, CAPACITY_BYTES)
    subprocess.run("tar c kvpact.* | wc -c", shell=True, cwd=disk, check=True)
    fill = "for n in 1 2 3; do dd if=/dev/zero of=filler$n bs=4k; sync -f .; done"
    subprocess.run(fill, shell=True, cwd=disk, capture_output=True)
    replica = cluster.replica(ranks=1, slots=64, slice_bytes=512)
    for call in range(2000):
        replica.run("offload", [b"%d %d" % (call, n) for n in range(64)], range(64))
        assert node.process.poll() is None
