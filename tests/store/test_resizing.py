"""A node keeps its blocks through a restart with another `--capacity`."""

from random import Random

import pytest
from disk.nodes import quiet_folder
from raw import RawClient, block_id
from retention.prompts import Prompt, replica_of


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
