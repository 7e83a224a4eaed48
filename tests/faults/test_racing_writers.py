"""Replicas that race to offload one prefix."""

from random import Random

from cluster import agreed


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
