"""Runs store nodes' membership through seeded faults.

python -m simulation.membership --seeds 1000
"""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from simulation.checks import Violation
from simulation.membership import copies, racks, simulate, stories

STORIES = stories.STORIES | racks.STORIES | copies.STORIES


def _outcome(story, seed):
    try:
        return None, simulate(seed, story=story)
    except Violation as violation:
        return f"seed {seed}: {violation}", {}


def main():
    parser = argparse.ArgumentParser(prog="python -m simulation.membership", description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1, help="how many seeds to run")
    parser.add_argument("--trace", action="store_true", help="print the faults and maps of --seed")
    parser.add_argument("--story", choices=STORIES, help="by default, each in turn")
    args = parser.parse_args()
    story, seeds = STORIES.get(args.story), range(args.seed, args.seed + args.seeds)
    if args.trace:
        return not simulate(args.seed, print, story)
    failures, counts = 0, Counter()
    with ProcessPoolExecutor(min(args.seeds, len(os.sched_getaffinity(0)))) as pool:
        for failure, run in pool.map(partial(_outcome, story), seeds):
            counts.update(run)
            if failure:
                failures += 1
                print(failure, flush=True)
    print(", ".join(f"{number:,} {name}" for name, number in sorted(counts.items())))
    print(f"{args.seeds:,} seeds, {failures:,} failed")
    return failures > 0


if __name__ == "__main__":
    sys.exit(main())
