"""Blocks of plain and coded slices, on disks, through a join, a withdrawal, kills and a drain."""

import os
import random
import signal
import zlib

import pytest
from cluster import agreed, eventually
from disk.nodes import Stored, await_commit, disk_flags, quiet_folder
from durable import restart
from membership.blocks import real

from kvpact.harness.load.contents import draw_contents

KEYS, BLOCKS = [b"withdrawn %d" % n for n in range(4)], 16


def slice_of_either_kind(label, rank, size):
    seed = zlib.crc32(f"{label} {rank}".encode())
    if seed % 3:
        return draw_contents("bfloat16", size, seed)
    return random.Random(seed).randbytes(size)


@real
def test_every_block_stays_whole_and_no_withdrawn_one_returns(store, monkeypatch):
    monkeypatch.setattr("cluster.slice_of", slice_of_either_kind)
    monkeypatch.setenv("KVPACT_COMPRESSION", "on")
    root = quiet_folder(store.cluster)

    def node(name):
        flags = "--data-dir", root / f"{name}-data", *disk_flags(root / name)
        return store.cluster.node("1MiB", "--join", store.url, *flags)

    def offload(executor):
        return executor.offload(None, KEYS, range(4), if_absent=True, label="repeated")

    def all_hit():
        return all(chain.matched(reader) == chain.hits(reader) == BLOCKS for chain in chains)

    def are_withdrawn():
        reloads = [reader.run("reload", keys, range(4)) for keys in (KEYS, repeated.exact_keys)]
        return not any(any(done.ok) for done in reloads)

    first, second = node("a"), node("b")
    store.admin.wait_even(2, 30)
    writer, reader = (store.replica(ranks=4, slice_bytes=3001, machines=n) for n in (2, 1))
    repeated = agreed(list(map(offload, writer.ranks)))
    eventually(lambda: first.stats().disk_blocks + second.stats().disk_blocks == len(KEYS))
    chains = [Stored(writer, BLOCKS, first, second, at_once=BLOCKS) for _ in range(24)]
    third = node("c")
    with pytest.raises(ValueError, match="new label"):
        offload(writer.ranks[1])
    os.kill(writer.ranks[1].stats().executor_pid, signal.SIGKILL)
    assert all_hit()
    store.admin.wait_even(3, 30)
    eventually(are_withdrawn)
    await_commit()
    restart(second)
    assert store.run("drain", second.address) == 0 and second.process.wait(10) == 0
    assert eventually(all_hit) and are_withdrawn()
    await_commit()
    restart(first), restart(third)
    assert eventually(all_hit) and are_withdrawn() and third.stats().disk_hits
