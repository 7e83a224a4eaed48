"""The `kvpact` command."""

import argparse
import sys
from collections.abc import Sequence
from importlib import import_module

from kvpact.cli.arguments import UnconfirmedError
from kvpact.inherited import fill_standard_streams, hear_signals

COMMANDS = (
    "demo",
    "store",
    "up",
    "status",
    "drain",
    "pod",
    "retire",
    "erase",
    "quota",
    "upgrade",
    "gateway",
    "key",
    "bench",
    "check",
    "shrink",
    "timeline",
    "drill",
)


class _Version(argparse.Action):
    def __call__(self, parser: argparse.ArgumentParser, *_: object, **__: object) -> None:
        from importlib.metadata import version  # a store node need not load this

        print(f"kvpact {version('kvpact')}")
        parser.exit()


def main(argv: Sequence[str] | None = None) -> int:
    fill_standard_streams()
    hear_signals()
    parser = argparse.ArgumentParser(
        prog="kvpact", description="Offload KV-cache blocks with one agreed verdict across ranks."
    )
    parser.add_argument("--version", action=_Version, nargs=0, help="show the version and exit")
    subparsers = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for command in COMMANDS:
        import_module(f"kvpact.cli.{command}").add_parser(subparsers)
    arguments = parser.parse_args(argv)
    try:
        return int(arguments.run(arguments) or 0)
    except (ValueError, OSError) as error:
        message = error.strerror if isinstance(error, OSError) and not error.filename else None
        print(f"kvpact {arguments.command}: {message or error}", file=sys.stderr)
        return 1 if isinstance(error, UnconfirmedError) else 2
    except KeyboardInterrupt:
        return 130
