"""What authenticated and encrypted slices cost, while cores are the limit.

    taskset -c 0-15 python -m benchmarks.security

It runs `benchmarks.compare` in each mode in turn, and gives it any options that it does not know.
"""

import argparse
import json
import os
import subprocess
import sys
from collections import defaultdict
from itertools import product

SECRET = {"KVPACT_SECRET": "benchmark"}
KEYS = {"KVPACT_ENCRYPTION_KEYS": "benchmark:" + "0" * 64}
MODES = {"plain": {}, "authenticated": SECRET, "encrypted": KEYS, "both": SECRET | KEYS}
SHAPES = {"64KiB": "--depth 14 --replicas 4", "2MiB": "--depth 2 --capacity 16GiB"}


def measure(size: str, mode: str, options: list[str]) -> dict[str, float]:
    command = [sys.executable, "-m", "benchmarks.compare", "run", "kvpact", "--slice-bytes", size]
    others = {name: value for name, value in os.environ.items() if name not in MODES["both"]}
    output = subprocess.check_output(
        [*command, *SHAPES[size].split(), *options], env=others | MODES[mode]
    )
    return json.loads(output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--sizes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--rounds", type=int, default=3)
    args, options = parser.parse_known_args()
    results = defaultdict(list)
    for _, size, mode in product(range(args.rounds), args.sizes, args.modes):
        results[size, mode].append(measure(size, mode, options))
    for (size, mode), runs in results.items():
        names = "gb_per_s", "cpu_s_per_gb", "executor_cores", "store_cores", "hit_on_time_ratio"
        print(size, mode, *(f"{name}={[run[name] for run in runs]}" for name in names))


if __name__ == "__main__":
    main()
