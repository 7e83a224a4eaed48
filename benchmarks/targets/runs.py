"""Runs a command that prints JSON, and keeps some of its figures."""

import argparse
import json
import shlex
import subprocess
import sys

FIGURES = (
    *("offered_per_s", "stored_per_s", "hit_per_s", "stored_ratio", "hit_ratio"),
    *("hit_on_time_ratio", "ideal_hit_ratio", "on_time_ratio", "reload_p99_ms"),
    *("compression_ratio", "disk_write_share", "violations"),
)


def report_of(python: str, words: str) -> dict:
    done = subprocess.run([python, "-m", *shlex.split(words)], capture_output=True, text=True)
    if not done.stdout:
        sys.exit(f"{words} failed:\n{done.stderr[-2000:]}")
    return json.loads(done.stdout.splitlines()[-1])


def chosen(report: dict, names: tuple[str, ...] = FIGURES) -> dict:
    """Earlier releases lack some."""
    return {name: round(report[name], 4) for name in names if report.get(name) is not None}


def bench(args: argparse.Namespace, options: str) -> dict:
    report = report_of(args.python, f"kvpact bench --json {options} {args.options}")
    broken = {rule: t["examples"][0] for rule, t in report["checks"].items() if t["violations"]}
    print(options, json.dumps(chosen(report) | broken), file=sys.stderr, flush=True)
    return report


def goodput(report: dict) -> float:
    return report["stored_per_s"] + report["hit_per_s"]
