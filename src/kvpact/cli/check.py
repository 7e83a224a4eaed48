"""`kvpact check`: holds a recorded history against the promises."""

import argparse
from pathlib import Path
from typing import TYPE_CHECKING

from kvpact.cli.arguments import Subparsers, number, size

if TYPE_CHECKING:
    from kvpact.harness.history.file import History


def add_parser(subparsers: Subparsers) -> None:
    about = "check a history from `kvpact bench` against the promises"
    parser = subparsers.add_parser("check", help=about, description=about)
    parser.set_defaults(run=run)
    add_history_arguments(parser)
    parser.add_argument(
        "--clock-skew-ms",
        type=number(0, 60_000),
        help="how far the machines' clocks may differ; default 100, or 0 for one machine",
    )
    parser.add_argument("--json", action="store_true", help="print the figures as one JSON object")


def add_history_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("history", type=Path, nargs="+", help="a file from each machine, or a folder of them")
    add("--faults", help="a schedule of the faults that were done from outside the run")
    add_recompute_rate(parser)


def add_recompute_rate(parser: argparse.ArgumentParser) -> None:
    about = "a second; a reload is on time within 50 ms plus its bytes at this rate. Default 6GB"
    parser.add_argument("--recompute-rate", type=size, metavar="SIZE", help=about)


def read_history(args: argparse.Namespace) -> "History":
    from msgspec.structs import replace

    from kvpact.harness.faults.schedule import read_schedule
    from kvpact.harness.history.file import load_all

    history = load_all(args.history)
    if args.faults is not None:
        history.faults += read_schedule(args.faults, history.plan)
    if args.recompute_rate:
        history.plan = replace(history.plan, recompute_bytes_per_s=args.recompute_rate)
    return history


def print_results(history: "History", as_json: bool, clock_skew_ms: float | None = None) -> int:
    """Returns the exit code: 1 if a promise was broken."""
    import msgspec

    from kvpact.harness.checks import check_history
    from kvpact.harness.report.figures import summarize

    findings, outcomes = check_history(history, clock_skew_ms)
    report = summarize(history, outcomes, findings)
    if as_json:
        print(msgspec.json.encode(report).decode())
    else:
        print(*report.lines(), "", *findings.lines(), sep="\n")
        if history.missing_ranks:
            print(f"{history.missing_ranks} ranks are missing: check all machines' files together")
        elif missing := history.missing_machines:
            print(f"{len(missing)} machines are missing, such as {missing[0]}: less was judged")
        if report.clock_skew_ms:
            print(f"clocks were allowed to differ by {report.clock_skew_ms:g} ms")
        print(f"{findings.violations} violations, {len(history.faults)} faults")
    return 1 if findings.violations else 0


def run(args: argparse.Namespace) -> int:
    return print_results(read_history(args), args.json, args.clock_skew_ms)
