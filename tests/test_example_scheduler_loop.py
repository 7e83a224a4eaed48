"""The example scheduler answers every request rightly, with a healthy store and a paused one."""

import ast
import subprocess
import sys
from pathlib import Path

EXAMPLE = Path(__file__).parents[1] / "examples" / "scheduler_loop.py"
CHATS, TURNS, RANKS = 8, 20, 3


def run_example(cluster, once_serving=lambda: None):
    """Each rank's counts."""
    addresses = ",".join(cluster.address() for _ in range(RANKS))
    ranks = []
    for rank in range(RANKS):
        command = [sys.executable, EXAMPLE, cluster.store, addresses, str(rank)]
        ranks.append(
            cluster.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        )
        cluster.callback(ranks[-1].kill)
    assert [rank.stdout.readline() for rank in ranks] == ["serving\n"] * RANKS
    once_serving()
    counts = [ast.literal_eval(rank.stdout.read()) for rank in ranks]
    assert [rank.wait() for rank in ranks] == [0] * RANKS
    assert [count["answered"] for count in counts] == [2 * CHATS * TURNS] * RANKS
    return counts


def test_each_turn_reloads_the_turn_before_it_and_none_from_other_weights(cluster):
    cluster.node("256MiB"), cluster.node("256MiB")
    hits = CHATS * sum(20 * turn // 16 for turn in range(TURNS))
    for count in run_example(cluster):
        assert (count["hits under v1"], count["hits under v2"]) == (hits, hits)


def test_a_paused_store_loses_no_request(cluster):
    for count in run_example(cluster, cluster.node().pause):
        assert count["offloads store_unhealthy"] > 0
