"""A directory's ledger takes more memory only to keep the newest tenth of the capacity."""

import json
import os
import random
import struct
import subprocess
from array import array

import pytest
from durable import durable_node, opened
from indexes import held, part_of
from raw import GENERATION, block_id
from xxhash import xxh3_64_intdigest

from kvpact.migrations.node import upgrade
from kvpact.node.volume.directory import LEDGER
from kvpact.protocol.messages import Offload

CAPACITY_BYTES = 64 << 20


def store(index, block, ranks, size):
    staging = index.begin(Offload(block, b"g" * 16, 1, ranks, size), 0)
    for rank in range(ranks):
        outcome = index.staged(
            index.stage(staging, [0], [block], part_of(rank), 0), array("Q", [0])
        )
    index.settle(block, outcome)


def import_a_small_ledger(folder):
    """It is of format 1, and full of 64-rank blocks, whose records take five cells each."""
    cells, size, ranks = 1 << 14, 512, 64
    blocks, marks, body = [block_id(n) for n in range(cells // 5)], bytearray(cells), bytearray()
    for at, block in enumerate(blocks):
        stamp, marks[5 * at] = (1 << 62) + at, 1
        checksum = xxh3_64_intdigest(bytes(8)) ^ stamp ^ int.from_bytes(block[:8], "little")
        numbers = (stamp, size, at, 0, 1, ranks, 1, *[checksum] * ranks, at * size, size)
        record = block + GENERATION + struct.pack(f"<QQQHHHI{ranks + 2}Q", *numbers)
        for piece, following in enumerate([*range(5 * at + 1, 5 * at + 5), 0xFFFF_FFFF]):
            body += struct.pack("<I124s", following, record[124 * piece :])
    header = {"kvpact_data_version": 1, "capacity_bytes": CAPACITY_BYTES, "nonce": "nonce"}
    (folder / "kvpact.json").write_text(json.dumps(header | {"address": "192.0.2.1:1"}))
    (folder / LEDGER).write_bytes(marks + body.ljust(128 * cells, b"\0"))
    (folder / "kvpact.retired").write_bytes(bytes(1 << 20))
    (folder / "kvpact.blocks").touch()
    os.truncate(folder / "kvpact.blocks", CAPACITY_BYTES)
    upgrade(folder, "192.0.2.1:1", None)
    with opened(folder, CAPACITY_BYTES) as index:
        for at in [*range(0, len(blocks), 256)] * 2:  # the first round has it read them all
            assert all(held(index, blocks[at : at + 256]))
    return blocks


@pytest.mark.slow
@pytest.mark.parametrize("imported", [False, True])
def test_the_smallest_blocks_of_many_ranks_stay_for_a_tenth_of_the_capacity(tmp_path, imported):
    rng, tenth = random.Random(0), CAPACITY_BYTES // 10 // 512 - 1
    blocks = import_a_small_ledger(tmp_path) if imported else []
    for count in (tenth, 1000):
        with opened(tmp_path, CAPACITY_BYTES) as index:
            assert all(held(index, blocks[-tenth:]))
            for _ in range(count):
                blocks.append(rng.randbytes(16))
                index.clock_s = len(blocks)
                store(index, blocks[-1], 64, 512)
            assert all(held(index, blocks[-tenth:]))


def test_larger_blocks_leave_its_memory_as_it_was(tmp_path):
    rng = random.Random(0)
    with opened(tmp_path, CAPACITY_BYTES) as index:
        before = (tmp_path / LEDGER).stat().st_blocks
        for _ in range(2 * CAPACITY_BYTES // 4096):
            store(index, rng.randbytes(16), 1, 4096)
        assert (tmp_path / LEDGER).stat().st_blocks < 1.01 * before < CAPACITY_BYTES / 512 / 14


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
