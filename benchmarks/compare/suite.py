"""Runs rows of the comparison, each run in a process of its own, and prints their medians."""

import argparse
import json
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from . import results
from .config import positive
from .rows import PARTS, ROWS, SHAPES

NAMES = sorted({*SHAPES["2MiB"], "kvpact-plain", "valkey-at-90%", "valkey-by-key"})
MEDIANS = {  # heading: figure and format
    "hit": ("hit_ratio", ".2f"),
    "GB/s": ("gb_per_s", ".1f"),
    "CPU-s/GB": ("cpu_s_per_gb", ".2f"),
    "driver": ("driver_cpu_share", ".0%"),
    "p50-ms": ("reload_p50_ms", ".1f"),
    "p99-ms": ("reload_p99_ms", ".1f"),
}
WORST = {"submit-ms": "submit_max_ms", "refused": "refusals", "shed": "shed", "wrong": "wrong"}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    rows = "; ".join(f"{part} ({' '.join(rows)})" for part, rows in PARTS.items())
    parser.add_argument("rows", nargs="*", help=f"parts or rows (default: all): {rows}")
    parser.add_argument("--only", nargs="+", choices=NAMES, metavar="SYSTEM", help="only these")
    parser.add_argument("--repeats", type=positive(int), default=3, help="default 3")
    parser.add_argument("--out", type=Path, required=True, help="JSON lines are added to this file")
    parser.add_argument("--options", default="", help="for every run: --options='--seconds 2'")


class Suite:
    def __init__(self, arguments: argparse.Namespace, out):
        self._arguments, self._out = arguments, out
        self.cases: results.Cases = defaultdict(list)
        self.failures = 0

    def measure(self, row: str, systems: dict[str, str], needed: bool = False) -> dict:
        """Runs each system that is new to the row. Others' loads derive from a `needed` one."""
        only = self._arguments.only
        new = [name for name in systems if not self.cases[row, name]]
        for _ in range(self._arguments.repeats):
            for name in new:
                if needed or not only or name in only:
                    self._run(row, name, systems[name])
        rates = {name: results.median(self.cases[row, name], "blocks_per_s") for name in systems}
        if needed and not all(rates.values()):
            raise RuntimeError(f"no result for {row}, from which other runs take their load")
        return rates

    def _run(self, row: str, name: str, options: str) -> None:
        options = f"{options} {self._arguments.options}".strip()
        command = [sys.executable, "-m", __package__, "run", *options.split()]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            self.failures += 1
            print(f"{options}: failed\n{done.stderr[-2000:]}", file=sys.stderr)
        if done.stdout:
            result = {"row": row, "name": name, "options": options} | json.loads(done.stdout)
            self.cases[row, name].append(result)
            print(json.dumps(result), file=self._out, flush=True)
            print(f"{row} {name}: {result['blocks_per_s']:.0f} blocks/s", file=sys.stderr)


def table(cases: results.Cases) -> str:
    """Medians, but the range of the rate and the worst of the last four columns."""
    lines = [["row", "system", "blocks/s", "range", *MEDIANS, *WORST]]
    for (row, name), runs in cases.items():
        if rates := results.values(runs, "blocks_per_s"):
            line = [row, name, _cell(results.median(runs, "blocks_per_s"), ".0f")]
            line.append(f"{min(rates):.0f}-{max(rates):.0f}")
            line += [_cell(results.median(runs, figure), form) for figure, form in MEDIANS.values()]
            line += [_cell(max(results.values(runs, f), default=None), "g") for f in WORST.values()]
            lines.append(line)
    return "\n".join("\t".join(line) for line in lines)


def _cell(value: float | None, form: str) -> str:
    return "-" if value is None else format(value, form)


def run(arguments: argparse.Namespace) -> int:
    rows = [row for word in arguments.rows or PARTS for row in PARTS.get(word, [word])]
    if unknown := [row for row in rows if row not in ROWS]:
        raise ValueError(f"no row {unknown[0]}; choose from {' '.join([*PARTS, *ROWS])}")
    with arguments.out.open("a") as out:
        suite = Suite(arguments, out)
        try:
            for row in rows:
                ROWS[row](suite.measure)
        finally:
            print(table(suite.cases))
    if suite.failures:
        print(f"{suite.failures} runs failed or gave wrong answers", file=sys.stderr)
    return 1 if suite.failures else 0
