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
from simulation.membership import copies, mixed, racks, simulate, stories

STORIES = stories.STORIES | racks.STORIES | copies.STORIES | mixed.STORIES
TURNS = [*STORIES, *list(mixed.STORIES) * 9]  # those have far more cases than the others


def _story_of(seed):
    """Two seeds in a row have one story, since they differ in the replicas' shape."""
    return TURNS[seed // 2 % len(TURNS)]


def _outcome(story, seed):
    story = story or _story_of(seed)
    try:
        return None, simulate(seed, story=STORIES[story])
    except Violation as violation:
        return f"seed {seed} ({story}): {violation}", {}
    except Exception as error:  # noqa: BLE001 - a worker's top frame: a crash fails this seed
        return f"seed {seed} ({story}): crash: {error!r}", {}


def main():
    parser = argparse.ArgumentParser(prog="python -m simulation.membership", description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1, help="how many seeds to run")
    parser.add_argument("--trace", action="store_true", help="print the faults and maps of --seed")
    parser.add_argument("--story", choices=STORIES, help="by default, each in turn")
    args = parser.parse_args()
    story, seeds = args.story, range(args.seed, args.seed + args.seeds)
    if args.trace:
        return not simulate(args.seed, print, STORIES[story or _story_of(args.seed)])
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
