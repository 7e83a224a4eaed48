"""Prints the tables of journal/eviction.md: python experiments/eviction/compare.py TRACE"""

import argparse
from functools import partial
from multiprocessing import Pool
from unittest.mock import patch

import rivals
from simulator import (
    RealNode,
    RivalNode,
    new_blocks_per_s,
    overlay,
    placed_hits,
    plain_hits,
    prefix_hit_ratio,
    read_trace,
)
from workloads import SYNTHETIC

from kvpact.store import eviction

RIVALS = {
    "LRU": rivals.Lru,
    "SIEVE": rivals.Sieve,
    "S3-FIFO": rivals.S3Fifo,
    "second sight": partial(rivals.SecondSight, memory=4),
    "ARC": partial(rivals.Arc, memory=8),
}
VARIANTS = {
    "kvpact": {"TIERS": eviction.TIERS},
    "no floor": {"FLOOR_SHARE": 0},
    "no guess": {"PRIOR_TURNOVERS": 0},
    "no depth": {"DEPTH_DISCOUNTS": (1.0,)},
    "short memory": {"GHOST_TURNOVERS": 7},
    "all returns alike": {"_PROMPT_STEPS": eviction.HORIZON_TURNOVERS * 1000},
    "rising worth": {"_worths": rivals.rising_worths},
}
SPLIT = 10  # the trace's blocks have 512 tokens
# Seconds of capacity, copies of the trace, nodes, and keys.
CHAT = [
    (31, 1, 8, placed_hits),
    (31, 1, 4, placed_hits),
    (31, 1, 1, placed_hits),
    (120, 1, 8, placed_hits),
    (600, 1, 8, placed_hits),
    (31, 1, 8, plain_hits),
]
FLEET = [(31, 6, 48, placed_hits), (31, 12, 48, placed_hits)]
# Blocks of capacity, nodes, keys, and the parts into which each block is split.
OTHERS = [
    (blocks, nodes, hits, split)
    for hits, split in [(placed_hits, 1), (plain_hits, 1), (placed_hits, SPLIT)]
    for blocks, nodes in [(1440, 8), (2880, 1), (5760, 8)]
]
SEED = 23  # not used in tuning


def hit_ratio(policy, chains, blocks, nodes, hits, split=SPLIT):
    chains = [[name * split + part for name in c for part in range(split)] for c in chains]
    shape = blocks * split, nodes, hits
    if policy in RIVALS:
        return prefix_hit_ratio(chains, partial(RivalNode, RIVALS[policy]), *shape)
    with patch.multiple(eviction, **VARIANTS[policy]):
        return prefix_hit_ratio(chains, RealNode, *shape)


def chat(path, policy, seconds, copies, nodes, hits):
    requests = overlay(read_trace(path), copies)
    chains = [chain for _, chain in requests]
    return hit_ratio(policy, chains, seconds * new_blocks_per_s(requests), nodes, hits)


def chat_table(pool, path, policies, cells):
    titles = [f"{s} s, {copies}x on {n}, {hits.__name__}" for s, copies, n, hits in cells]
    print("\n| Policy |", " | ".join(titles), "|")
    lru = None
    for policy in policies:
        ratios = pool.starmap(partial(chat, path, policy), cells, 1)
        lru = lru or ratios
        row = (f"{ratio:.1%} ({ratio / base:.2f})" for ratio, base in zip(ratios, lru, strict=True))
        print(f"| {policy} |", " | ".join(row), "|", flush=True)


def against_lru(policies, workload):
    """For each policy, the range of its hits over LRU's, wherever LRU hits enough to compare."""
    chains = SYNTHETIC[workload](SEED)
    bases = [(cell, lru) for cell in OTHERS if (lru := hit_ratio("LRU", chains, *cell)) > 0.01]
    gains = [[hit_ratio(p, chains, *cell) / lru for cell, lru in bases] for p in policies]
    return " | ".join([workload, *(f"{min(g):.2f}-{max(g):.2f}" if g else "" for g in gains)])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", help="the Mooncake FAST'25 conversation trace (Apache-2.0)")
    parser.add_argument("--processes", type=int, default=8)
    args = parser.parse_args()
    with Pool(args.processes) as pool:
        chat_table(pool, args.trace, [*RIVALS, *VARIANTS], CHAT)
        policies = ("S3-FIFO", "second sight", "ARC", "rising worth", "kvpact")
        print("\n| Workload |", " | ".join(policies), "|")
        for row in pool.imap(partial(against_lru, policies), SYNTHETIC):
            print(f"| {row} |", flush=True)
        chat_table(pool, args.trace, ("LRU", "kvpact"), FLEET)


if __name__ == "__main__":
    main()
