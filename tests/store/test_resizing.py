"""A node keeps its blocks through a restart with another `--capacity`."""

import os
import time
from random import Random
from types import SimpleNamespace

import pytest
from disk.nodes import quiet_folder
from indexes import complete, run_of, store
from raw import RawClient, block_id
from retention.prompts import Prompt, replica_of

from kvpact.node.index.hiding import SHOW_ALL
from kvpact.node.index.index import Index
from kvpact.node.volume.directory import DataDirectory
from kvpact.node.volume.folder import Files
from kvpact.protocol import codes
from kvpact.protocol.keeping import RETAINED_HIT, Amendment
from kvpact.protocol.messages import Lookup
from kvpact.protocol.terms import Terms


def restart(node, capacity):
    node.kill()
    node.command.extend(["--capacity", capacity])
    node.start()


@pytest.mark.parametrize("seed", range(2))
def test_a_larger_node_keeps_all_blocks_and_a_smaller_one_the_newest(cluster, seed):
    node, rng = cluster.node("4MiB", "--data-dir", quiet_folder(cluster)), Random(seed)
    blocks = {block_id(n): rng.randbytes(rng.randint(1, 50_000)) for n in range(280)}

    def kept():
        with RawClient(node.address) as client:
            found = {block: client.get(block, len(data)) for block, data in blocks.items()}
        assert all(data in (None, blocks[block]) for block, data in found.items())
        return {block for block, data in found.items() if data}

    with RawClient(node.address) as client:
        for block, data in blocks.items():
            client.store(block, data)
    before = kept()
    restart(node, "9MiB")
    assert kept() == before and node.stats().capacity_bytes == 9 << 20
    restart(node, "1MiB")
    assert kept() >= set(list(blocks)[-20:]) and node.stats().used_bytes > 0.9 * (1 << 20)


def test_a_smaller_node_keeps_its_retained_blocks(cluster):
    node = cluster.node("8MiB", "--data-dir", quiet_folder(cluster))

    def fill(names):
        with RawClient(node.address) as client:
            for name in names:
                client.store(block_id(name), bytes(64 << 10))

    fill(range(64))
    prompt = Prompt(replica_of(cluster, machines=1), retain_s=600)
    assert (hits := prompt.hits())
    prompt.replica.close()
    fill(range(64, 256))
    restart(node, "2MiB")
    fill(range(256, 320))
    prompt.replica = replica_of(cluster, machines=1)
    assert prompt.hits() == hits


def written(path, blocks, **names):
    """Into a directory of 4 MiB. Each has 64 KiB."""
    with DataDirectory(path, 4 << 20) as directory:
        (index := Index(4 << 20, directory.ledger)).restore(directory.saved)
        index.clock_s = names.pop("clock_s", time.time())
        for block in (ids := run_of(Random(index.clock_s), blocks)):
            index.settle(*complete(index, [block], 64 << 10, **names))
    return ids


def held(path, capacity_bytes, blocks):
    with DataDirectory(path, capacity_bytes) as directory:
        (index := Index(capacity_bytes, directory.ledger)).restore(directory.saved)
        return index.look_up(blocks, index.order, None, SHOW_ALL)[0].count(codes.HIT)


def test_a_node_that_is_too_small_for_its_retained_blocks_does_not_start(tmp_path):
    blocks = written(tmp_path, 20, terms=Terms(retain_s=3600))
    with pytest.raises(ValueError, match="retained"):
        held(tmp_path, 1 << 20, blocks)
    assert held(tmp_path, 4 << 20, blocks) == 20


def test_a_retention_that_a_drive_had_taken_over_still_comes_first(tmp_path):
    """K1296. That drive may be gone."""
    with DataDirectory(tmp_path, 4 << 20) as directory:
        (index := Index(4 << 20, directory.ledger)).restore(directory.saved)
        index.clock_s, blocks = time.time() - 100, run_of(Random(0), 8)
        stamps = store(index, blocks, 64 << 10, terms=Terms(retain_s=3600))
        for _, segment, *_ in index.published.exactly(blocks, stamps):
            index.published.pass_on(segment)
    written(tmp_path, 40)
    assert held(tmp_path, 1 << 20, blocks) == 8


def test_a_full_file_system_stops_the_change_before_it_drops_a_block(tmp_path, monkeypatch):
    blocks, full = written(tmp_path, 40), SimpleNamespace(f_blocks=1, f_bavail=1, f_frsize=1 << 20)
    with monkeypatch.context() as patch:
        patch.setattr(os, "statvfs", lambda _: full)
        with pytest.raises(OSError, match="changing the capacity"):
            held(tmp_path, 1 << 20, blocks)
    assert held(tmp_path, 4 << 20, blocks) == 40


def test_a_retention_that_is_over_counts_for_nothing(tmp_path):
    blocks = written(tmp_path, 4, terms=Terms(retain_s=3600), clock_s=time.time() - 200)
    written(tmp_path, 20, terms=Terms(retain_s=50), clock_s=time.time() - 100)
    assert held(tmp_path, 1 << 20, blocks) == 4


@pytest.mark.parametrize("renames", range(3))
@pytest.mark.parametrize("next_bytes", [2 << 20, 4 << 20])
def test_a_kill_during_the_change_loses_nothing(tmp_path, monkeypatch, renames, next_bytes):
    blocks, left = written(tmp_path, 8), iter(range(renames))

    def rename(*arguments, real=Files.rename):
        if next(left, None) is None:
            raise SystemExit
        real(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(Files, "rename", rename)
        with pytest.raises(SystemExit):
            held(tmp_path, 2 << 20, blocks)
    assert held(tmp_path, next_bytes, blocks) == 8


def test_a_retained_block_across_the_new_end_is_kept(cluster):
    """K905."""
    node, rng = cluster.node("4MiB", "--data-dir", quiet_folder(cluster)), Random(0)
    with RawClient(node.address) as client:
        stamps = [client.store(block_id(n), rng.randbytes(64 << 10)) for n in range(12)]
        stamps.append(client.store(block_id(12), data := rng.randbytes(512 << 10)))
        wanted = stamps[-1].to_bytes(8, "little")
        answer = client.ask(Lookup(1, block_id(12), False, wanted, Amendment(retain_s=600)))
        assert answer.codes[0] == RETAINED_HIT
    for _ in range(2):
        restart(node, "1MiB")
        with RawClient(node.address) as client:
            assert client.get(block_id(12), len(data)) == data


def test_a_smaller_file_keeps_no_bytes_that_a_wipe_would_miss(tmp_path):
    """K906."""
    with DataDirectory(tmp_path, 4 << 20) as directory:
        directory.region.view[:] = b"x" * (4 << 20)
    with DataDirectory(tmp_path, (1 << 20) + 100) as directory:
        assert bytes(directory.region.view[1 << 20 :]) == bytes(100)
