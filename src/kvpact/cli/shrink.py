"""`kvpact shrink`: does one machine's share of the check of a large run."""

import argparse
from pathlib import Path

from kvpact.cli.arguments import Subparsers, output


def add_parser(subparsers: Subparsers) -> None:
    about = "check what one machine's history settles alone, and save what `check` still needs"
    parser = subparsers.add_parser("shrink", help=about, description=about)
    parser.set_defaults(run=run)
    parser.add_argument("history", type=Path)
    parser.add_argument("-o", "--output", type=output, required=True, metavar="FILE")


def run(args: argparse.Namespace) -> int:
    """Exits with 0 if the file was written. Any violation is in it, for `kvpact check`."""
    from kvpact.harness.checks.shrink import shrink
    from kvpact.harness.history.file import load, save

    save(history := shrink(load(args.history)), args.output)
    violations = sum(judged.violations for judged in history.judged)
    print(f"{args.output.stat().st_size:,} bytes, {violations} violations so far")
    return 0
