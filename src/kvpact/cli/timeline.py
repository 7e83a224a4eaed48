"""`kvpact timeline`: draws a recorded run."""

import argparse
import importlib.util

from kvpact.cli.arguments import Subparsers, number, output
from kvpact.cli.check import add_history_arguments, read_history
from kvpact.harness.errors import HarnessError

FORMATS = (".png", ".svg", ".pdf")


def add_parser(subparsers: Subparsers) -> None:
    about = "draw a history: goodput, prefix hits, reload wait and memory, with the faults marked"
    parser = subparsers.add_parser("timeline", help=about, description=about)
    parser.set_defaults(run=run)
    add_history_arguments(parser)
    parser.add_argument("-o", "--output", type=output, required=True, help=", ".join(FORMATS))
    parser.add_argument("--step", type=number(0.1, 600), default=1.0, help="seconds a point")


def run(args: argparse.Namespace) -> int:
    if args.output.suffix.lower() not in FORMATS:
        raise HarnessError(f"the picture's name must end in one of {', '.join(FORMATS)}")
    if not importlib.util.find_spec("matplotlib"):
        raise HarnessError("drawing needs kvpact's plot extra: pip install '.[plot]' in a clone")
    from kvpact.harness.history.outcomes import concatenate, join_replicas
    from kvpact.harness.history.stretches import with_shrunk
    from kvpact.harness.report.series import make_series
    from kvpact.harness.report.timeline import draw

    history = read_history(args)
    outcomes = concatenate([outcomes for outcomes, _ in join_replicas(history)])
    outcomes = with_shrunk(history, outcomes)
    draw(history, make_series(history, outcomes, args.step), args.step, args.output)
    return 0
