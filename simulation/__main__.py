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
from typing import NamedTuple

from simulation.checks import Violation
from simulation.explain import explain
from simulation.machine import SHAPES
from simulation.scenarios import BY_NAME, scenario_of, simulate

MAX_SEEDS_LISTED = 20
MAX_FAILURE_CHARACTERS = 300


class Outcome(NamedTuple):
    promise: str  # that broke; empty if none did
    detail: str
    counts: Counter
    longest_wait_s: float
    cpu_s: float


def _outcome(seed, **given):
    promise, detail, counts, wait_s, start_s = "", "", Counter(), 0.0, time.process_time()
    try:
        history = simulate(seed, **given)
        counts, wait_s = history.counts, history.longest_wait_s
    except Violation as violation:
        promise, detail = violation.promise, str(violation)
    except Exception as error:  # noqa: BLE001 - a worker's top frame: a crash fails this seed
        where = traceback.extract_tb(error.__traceback__)[-1]
        promise, detail = "crash", f"crash: {error!r} at {where.filename}:{where.lineno}"
    detail = " ".join(detail.split())[:MAX_FAILURE_CHARACTERS]
    return Outcome(promise, detail, counts, wait_s, time.process_time() - start_s)


def _run_many(seeds, given, jobs, as_json):
    failed, counts, longest_s, cpu_s = {}, Counter(), 0.0, 0.0
    with ProcessPoolExecutor(min(len(seeds), jobs)) as pool:
        outcomes = pool.map(partial(_outcome, **given), seeds)
        for seed, outcome in zip(seeds, outcomes, strict=True):
            counts.update(outcome.counts)
            longest_s, cpu_s = max(longest_s, outcome.longest_wait_s), cpu_s + outcome.cpu_s
            if outcome.promise:
                failed.setdefault(outcome.promise, []).append(seed)
                line = f"seed {seed} ({scenario_of(seed, **given).__name__}): {outcome.detail}"
                print(line, file=sys.stderr if as_json else sys.stdout, flush=True)
    if as_json:
        summary = {"first": seeds[0], "seeds": len(seeds), "failed": failed, "cpu_s": cpu_s}
        print(json.dumps(summary | {"longest_wait_s": longest_s, "counts": counts}))
    else:
        for name, number in sorted(counts.items()):
            print(f"{number:>12,} {name}")
        for promise, broken in failed.items():
            print(f"{promise}: {len(broken):,} seeds, such as {broken[:MAX_SEEDS_LISTED]}")
        print(f"longest wait in a talking majority: {longest_s:.2f} s")
        failures = sum(map(len, failed.values()))
        print(f"{len(seeds):,} seeds, {failures:,} failed, {cpu_s / len(seeds):.2f} CPU-s a seed")
    return 1 if failed else 0


def _explain(seed, given):
    trace = []
    try:
        simulate(seed, trace.append, **given)
    except Violation as violation:
        print(*explain(violation, trace), sep="\n")
        return 1
    print(f"seed {seed} breaks no promise")
    return 0


def _part(text):
    index, _, parts = text.partition("/")
    if not (index.isdecimal() and parts.isdecimal() and int(index) < int(parts)):
        raise argparse.ArgumentTypeError(f"{text!r} is not I/N with I from 0 to N - 1")
    return slice(int(index), None, int(parts))


def main():
    parser = argparse.ArgumentParser(
        prog="python -m simulation", description=sys.modules[__package__].__doc__
    )
    add = parser.add_argument
    add("--seed", type=int, default=0, help="the first seed")
    add("--seeds", type=int, default=1, help="how many seeds to run")
    add("--part", type=_part, default="0/1", metavar="I/N", help="machine I of N's share of them")
    add("--ranks", type=int, help="ranks a replica; drawn from the seed by default")
    add("--shape", choices=SHAPES, help="how ranks lie on machines; by default each in turn")
    add("--scenario", choices=BY_NAME, help="drawn from the seed by default")
    add("--basic", action="store_true", help="draw no scenario of tenants, racks and the like")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="processes to run")
    add("--json", action="store_true", help="print the summary as JSON, and failures to stderr")
    add("--explain", action="store_true", help="print what led to the failure of --seed")
    add("--trace", action="store_true", help="print every step of --seed")
    args = parser.parse_args()
    given = {"ranks": args.ranks, "shape": args.shape, "scenario": BY_NAME.get(args.scenario)}
    given = {name: value for name, value in given.items() if value}
    if args.basic:
        given["features"] = False
    if args.trace:
        simulate(args.seed, trace=print, **given)
        return 0
    if args.explain:
        return _explain(args.seed, given)
    if not (seeds := range(args.seed, args.seed + args.seeds)[args.part]):
        parser.error("that leaves no seed to run")
    return _run_many(seeds, given, args.jobs, args.json)


if __name__ == "__main__":
    sys.exit(main())
