"""kvpact beside Valkey and bare sockets, each in the best of several shapes."""

import argparse
import statistics
import sys

from ..compare.rows import WORK
from .runs import chosen, report_of

SYSTEMS = ("kvpact", "valkey", "bare")
FIGURES = ("blocks_per_s", "reload_p99_ms", "cpu_s_per_gb", "idle_cores", "hit_ratio", "refusals")
BARE = ["--stores 16", "--stores 16 --chunk-bytes 256KiB --socket-bytes 256KiB"]
LARGE = {
    "kvpact": ["--depth 2", "--depth 3", "--depth 4", "--depth 2 --replicas 4"],
    "valkey": ["--stores 16 --depth 1", "--stores 16 --depth 2", "--stores 32 --depth 1"],
    "bare": BARE,
}
SHAPES = {
    "2MiB": LARGE,
    "640KiB": LARGE,
    "64KiB": {
        "kvpact": [
            "--depth 16 --replicas 3",
            "--stores 6 --depth 20",
            "--depth 14 --replicas 4",
        ],
        "valkey": ["--stores 8 --depth 4", "--stores 16 --depth 4", "--stores 16 --depth 8"],
        "bare": BARE[:1],
    },
    "4KiB": {
        "kvpact": ["--depth 16", "--depth 24 --replicas 6", "--depth 16 --replicas 6"],
        "valkey": ["--stores 8 --depth 48", "--stores 8 --depth 24 --replicas 4"],
        "bare": BARE[:1],
    },
}


def best_rates(size: str, args: argparse.Namespace) -> dict:
    """Blocks a second with slices of this size, beside Valkey and bare sockets.

    Each shape runs once. The best of each system then run in turn, and only those runs count.
    kvpact's best is among those inside the budget; the others' is simply their fastest.
    """

    def run(system: str, shape: str) -> dict:
        options = f"{system} {shape} {WORK[size]} --seconds {args.seconds or 3} {args.options}"
        result = report_of(sys.executable, f"benchmarks.compare run {options}")
        print(options, chosen(result, FIGURES), file=sys.stderr, flush=True)
        if result["wrong"]:
            sys.exit(f"{options} gave wrong bytes")
        return result

    def merit(system: str, shape: str) -> tuple[bool, float]:
        if len(SHAPES[size][system]) == 1:
            return True, 0
        result = run(system, shape)
        return system != "kvpact" or _is_in_budget(result), result["blocks_per_s"]

    best = {name: max((merit(name, s), s) for s in SHAPES[size][name])[1] for name in args.only}
    rounds = [{name: run(name, shape) for name, shape in best.items()} for _ in range(args.repeats)]
    rates = {name: [round(each[name]["blocks_per_s"]) for each in rounds] for name in best}
    figures = {}
    for name, shape in best.items():
        late = sum(not _is_in_budget(each[name]) for each in rounds)
        figures[name] = {"shape": shape, "blocks_per_s": rates[name], "runs_over_budget": late}
        if name != "kvpact" and "kvpact" in best:
            ratio = statistics.median(rates["kvpact"]) / statistics.median(rates[name])
            figures[f"over_{name}"] = round(ratio, 2)
    return figures


def _is_in_budget(result: dict) -> bool:
    return bool(result["reloads"]) and result["reload_p99_ms"] <= result["reload_bound_ms"]
