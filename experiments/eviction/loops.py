"""K396: PYTHONPATH=tests python experiments/eviction/loops.py

A node that is sent almost nothing but blocks which it has evicted takes that for a loop, and
evicts its newest blocks. Prints the hits with that rule and without it.
"""

import random
from itertools import product
from math import exp
from multiprocessing import Pool
from unittest.mock import patch

from reuse import agents, agents_and_scans, chat, passing_fashions, read_twice
from store.test_eviction import Node

from kvpact.node.eviction.policy import Policy

WINDOW_TURNOVERS, CHUNK_BLOCKS = 0.125, 64


def seeing_loops(least_share):
    add, victim = Policy.add, Policy.victim

    def counting(policy, segments, earlier):
        for segment in segments:
            kept = exp(-segment.total_bytes / policy._capacity_bytes / WINDOW_TURNOVERS)
            policy.returned = policy.returned * kept + (1 - kept) * bool(segment.tier)
        add(policy, segments, earlier)

    def newest(policy, incoming_bytes=0, costly=False):
        usual = victim(policy, incoming_bytes, costly)
        if costly or not usual or not usual.tier or policy.returned < least_share:
            return usual
        long_ago = policy._clock - policy._floor_bytes
        old = (s for s in policy._ranking.segments(policy._clock) if s.published_at <= long_ago)
        return max(old, key=lambda s: (s.published_at, -s.use_number), default=usual)

    return patch.multiple(Policy, add=counting, victim=newest, returned=0.0, create=True)


def loop(rng, new_blocks=0):
    """One prompt of 1,800 blocks, and so many new blocks of other requests between its turns."""
    prompt = [rng.randbytes(16) for _ in range(1800)]
    others = ([rng.randbytes(16) for _ in range(new_blocks)] for _ in range(8))
    return [chain for other in others for chain in (prompt, other)]


def loop_and_others(rng):
    return loop(rng, 400)


def hit_ratio(chains, capacity_blocks):
    node, hits = Node(capacity_blocks), 0
    for chain in chains:
        hits += (prefix := [*(block in node.blocks for block in chain), False].index(False))
        node.reload(chain[:prefix])
        for at in range(prefix, len(chain), CHUNK_BLOCKS):
            node.offload(chain[at : at + CHUNK_BLOCKS])
    return hits / sum(map(len, chains))


def row(workload, capacity_blocks):
    runs = [workload(random.Random(seed)) for seed in range(3)]

    def mean():
        return f"{sum(hit_ratio(chains, capacity_blocks) for chains in runs) / len(runs):.1%}"

    cells = [mean()]
    for least_share in 0.7, 0.9, 0.98:
        with seeing_loops(least_share):
            cells.append(mean())
    return f"| {workload.__name__} | {capacity_blocks} | {' | '.join(cells)} |"


if __name__ == "__main__":
    workloads = loop, loop_and_others, chat, agents, agents_and_scans, read_twice, passing_fashions
    with Pool(4) as pool:
        print(*pool.starmap(row, product(workloads, (400, 1200))), sep="\n")
