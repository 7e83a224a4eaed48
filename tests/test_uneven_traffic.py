"""Hot blocks, which executors keep copies of, and replicas that race to offload one prefix."""

import os
import re
import signal
from pathlib import Path
from random import Random

import pytest
from cluster import agreed, eventually, slice_of

from kvpact import HostPool, Reason, Verdict
from kvpact.backends.base import Slots
from kvpact.backends.copies import COPIES_BYTES, IDLE_S, Copies
from kvpact.cli import main
from kvpact.memory import Region
from kvpact.store.heat import HOT_RELOADS, WINDOW_RELOADS, Heat

HOT = b"viral"
SIZES = pytest.mark.parametrize("size", [4096, 256 << 10])


def reload(replica, keys):
    """Into slots that hold something else."""
    for slot in range(len(keys)):
        replica.fill(slot, "rubbish")
    return replica.run("reload", keys, range(len(keys)))


def store(replica, key, label):
    replica.fill(0, label)
    assert replica.run("offload", [key], [0]).ok == (True,)


def heat_up(replica, node, label):
    """Afterwards the node sends no byte of the block."""
    for _ in range(HOT_RELOADS + 1):
        assert replica.run("reload", [HOT], [0]).ok == (True,)
    sent = node.stats().bytes_out
    assert reload(replica, [HOT]).ok == (True,)
    assert replica.holds(0, label)
    assert node.stats().bytes_out == sent


def with_copies(cluster, size=4096, *flags):
    node = cluster.node("8MiB", *flags)
    replica = cluster.replica(ranks=2, slice_bytes=size)
    store(replica, HOT, "first")
    heat_up(replica, node, "first")
    return node, replica


def damage(pid, content, access):
    """Flips a bit wherever a child process's mappings of that access hold `content`."""
    found = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, mode = line.split()[:2]
            start, end = (int(edge, 16) for edge in span.split("-"))
            if mode == access and end - start <= 64 << 20:
                data = os.pread(memory.fileno(), end - start, start)
                for match in re.finditer(re.escape(content[-64:]), data):
                    os.pwrite(memory.fileno(), bytes([content[-1] ^ 1]), start + match.end() - 1)
                    found += 1
    assert found


@SIZES
def test_copies_and_sent_slices_share_a_reload(cluster, size):
    node, replica = with_copies(cluster, size)
    store(replica, b"cold", "cold")
    sent = node.stats().bytes_out
    assert reload(replica, [HOT, b"absent", b"cold", HOT]).ok == (True, False, True, True)
    assert replica.holds(0, "first") and replica.holds(2, "cold") and replica.holds(3, "first")
    assert node.stats().bytes_out - sent == 2 * size


@SIZES
def test_a_block_that_another_replica_replaced_is_not_served_from_the_copy(cluster, size):
    node, replica = with_copies(cluster, size)
    store(cluster.replica(ranks=2, slice_bytes=size), HOT, "second")
    assert reload(replica, [HOT]).ok == (True,)
    assert replica.holds(0, "second")
    heat_up(replica, node, "second")


def test_a_retired_block_is_not_served_from_the_copy(cluster):
    _, replica = with_copies(cluster)
    assert main(["retire", "g1", "--store", cluster.store]) == 0
    assert reload(replica, [HOT]).verdicts == (Verdict.MISS,)


def test_a_copy_is_of_no_use_in_another_generation(cluster):
    _, replica = with_copies(cluster)
    for executor in replica.ranks:
        executor.switch_generation("g2")
    assert reload(replica, [HOT]).reasons == (Reason.ABSENT,)


def test_a_copy_is_of_no_use_without_its_nodes_word(cluster):
    node, replica = with_copies(cluster)
    node.pause()
    assert reload(replica, [HOT]).reasons == (Reason.NODE_UNHEALTHY,)
    node.kill()
    node.start()
    eventually(lambda: reload(replica, [HOT]).reasons == (Reason.ABSENT,))


def test_a_damaged_copy_is_one_miss_on_every_rank_and_costs_the_store_nothing(cluster):
    node, replica = with_copies(cluster)
    damage(replica.ranks[1].stats().executor_pid, slice_of("first", 1, 4096), "rw-p")
    assert reload(replica, [HOT]).reasons == (Reason.CHECKSUM,)
    heat_up(replica, node, "first")


def test_a_hot_block_that_is_damaged_in_its_node_is_not_copied_and_ends_the_copies(cluster):
    node, replica = with_copies(cluster)
    damage(node.process.pid, slice_of("first", 1, 4096), "rw-s")
    newcomer = cluster.replica(ranks=2)
    assert reload(newcomer, [HOT]).reasons == (Reason.CHECKSUM,)
    eventually(lambda: not node.stats().blocks)
    for each in (newcomer, replica):
        assert reload(each, [HOT]).reasons == (Reason.ABSENT,)


def test_ranks_agree_when_only_some_have_a_copy(cluster):
    node, replica = with_copies(cluster)
    pid, sent = replica.ranks[1].stats().executor_pid, node.stats().bytes_out
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: replica.ranks[1].stats().executor_pid != pid)
    eventually(lambda: reload(replica, [HOT]).ok == (True,))
    assert replica.holds(0, "first")
    assert node.stats().bytes_out - sent == 4096


def test_copies_keep_to_their_bytes_even_while_requests_hold_them():
    size = COPIES_BYTES // 4
    pool = HostPool(1, size)
    slots = Slots(Region(os.dup(pool.fileno())), pool.spans)
    copies = Copies(slots)
    blocks = [bytes([number]) for number in range(6)]
    for stamp, block in enumerate(blocks[:5]):
        copies.keep(block, stamp, 0, slots, 0, now=0)
    assert sorted(copies.of(blocks)) == [0, 1, 2, 3]
    copies.keep(blocks[4], 4, 0, slots, 0, now=2 * IDLE_S)
    held = copies.of(blocks)
    assert sorted(held) == [1, 2, 3, 4]
    copies.keep(blocks[5], 5, 0, slots, 0, now=2 * IDLE_S)
    assert sorted(copies.of(blocks)) == [2, 3, 4]
    del held
    copies.keep(blocks[5], 5, 0, slots, 0, now=2 * IDLE_S)
    assert sorted(copies.of(blocks)) == [2, 3, 4, 5]


@pytest.mark.parametrize("seed", range(20))
def test_only_a_large_share_of_reloads_is_hot_and_only_while_it_lasts(seed):
    rng, heat = Random(seed), Heat()

    def run(viral_share):
        for _ in range(4 * WINDOW_RELOADS):
            cold = [rng.choice([0, rng.randrange(3, 10**6)]) for _ in range(rng.randint(1, 3))]
            heat.note([1, 2, *cold] if rng.random() < viral_share else cold)
        return heat.hot

    assert run(0) == set()
    assert run(1 / 3) == {1, 2}
    assert run(0) == set()


def test_replicas_that_race_to_offload_one_prefix_move_it_about_once(cluster):
    """With many nodes, rivals could each win some of them, and wait until both sent everything."""
    blocks, rounds, rng = 64, 12, Random(1)
    nodes = [cluster.node("4MiB") for _ in range(12)]
    replicas = [cluster.replica(ranks=1, slots=blocks, slice_bytes=512) for _ in range(4)]
    for _ in range(rounds):
        keys = [rng.randbytes(16) for _ in range(blocks)]
        races = [r.submit("offload", keys, range(blocks), if_absent=True) for r in replicas]
        assert all(all(agreed(race).ok) for race in races)
    assert 1 <= sum(node.stats().slices_in for node in nodes) / (rounds * blocks) <= 1.1
