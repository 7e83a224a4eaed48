"""A directory's ledger takes more memory only to keep the newest tenth of the capacity."""

import random
import socket
from array import array

import pytest
from durable import remove_files_of
from indexes import held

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


@pytest.mark.slow
def test_the_smallest_blocks_of_many_ranks_stay_for_a_tenth_of_the_capacity(tmp_path, listener):
    rng, blocks, tenth = random.Random(0), [], CAPACITY_BYTES // 10 // 512 - 1
    for count in (tenth, 1000):
        with DataDirectory(tmp_path, CAPACITY_BYTES, listener) as directory:
            assert all(held(directory.index, blocks))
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
