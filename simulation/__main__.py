"""python -m simulation --seeds 1000"""

import argparse
import json
import os
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from simulation.checks import Violation
from simulation.scenarios import SCENARIOS, simulate

MAX_FAILURES_SHOWN = 20
MAX_FAILURE_CHARACTERS = 400


def _outcome(seed, **given):
    """What broke if anything did, the run's counts, its longest wait, and its cost."""
    start_s = time.process_time()
    try:
        history = simulate(seed, **given)
    except Violation as violation:
        failure = (violation.promise, str(violation)[:MAX_FAILURE_CHARACTERS])
    except Exception:  # noqa: BLE001 - a worker's top frame: a crash is a failure of this seed
        failure = ("crash", traceback.format_exc(limit=-2))
    else:
        return None, history.counts, history.longest_wait_s, time.process_time() - start_s
    return failure, {}, 0.0, time.process_time() - start_s


def main():
    scenarios = {scenario.__name__: scenario for scenario in SCENARIOS}
    parser = argparse.ArgumentParser(
        prog="python -m simulation", description=sys.modules[__package__].__doc__
    )
    add = parser.add_argument
    add("--seed", type=int, default=0, help="the first seed")
    add("--seeds", type=int, default=1, help="how many seeds to run")
    add("--ranks", type=int, help="ranks a replica; drawn from the seed by default")
    add("--scenario", choices=scenarios, help="drawn from the seed by default")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="processes to run")
    add("--json", action="store_true", help="print the summary as one line of JSON")
    add("--trace", action="store_true", help="print every step of --seed")
    args = parser.parse_args()
    given = {"ranks": args.ranks, "scenario": scenarios.get(args.scenario)}
    given = {name: value for name, value in given.items() if value}
    if args.trace:
        simulate(args.seed, trace=print, **given)
        return 0
    failed, counts, longest_s, cpu_s = {}, Counter(), 0.0, 0.0
    seeds = range(args.seed, args.seed + args.seeds)
    with ProcessPoolExecutor(min(args.seeds, args.jobs)) as pool:
        outcomes = pool.map(partial(_outcome, **given), seeds, chunksize=4)
        for seed, (failure, run, wait_s, cost_s) in zip(seeds, outcomes, strict=True):
            counts.update(run)
            longest_s, cpu_s = max(longest_s, wait_s), cpu_s + cost_s
            if failure:
                failed.setdefault(failure[0], []).append(seed)
                if not args.json and sum(map(len, failed.values())) <= MAX_FAILURES_SHOWN:
                    print(f"seed {seed}: {failure[1]}", flush=True)
    if args.json:
        summary = {"first": args.seed, "seeds": args.seeds, "failed": failed, "cpu_s": cpu_s}
        print(json.dumps(summary | {"longest_wait_s": longest_s, "counts": counts}))
    else:
        for name, number in sorted(counts.items()):
            print(f"{number:>12,} {name}")
        for promise, broken in failed.items():
            print(f"{promise}: {len(broken):,} seeds, such as {broken[:MAX_FAILURES_SHOWN]}")
        print(f"longest wait in a talking majority: {longest_s:.2f} s")
        failures = sum(map(len, failed.values()))
        print(f"{args.seeds:,} seeds, {failures:,} failed, {cpu_s / args.seeds:.2f} CPU-s a seed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
