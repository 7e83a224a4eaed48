"""Argument types for the commands that drive a local cluster."""

import argparse
import math
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TypeAlias

from kvpact.sizes import MAX_SLICE_BYTES, parse_size

Subparsers: TypeAlias = "argparse._SubParsersAction[argparse.ArgumentParser]"

# The smallest slice must hold its stamp, and enough other bytes to tell the ranks apart.
SLICE_BYTES = range(32, MAX_SLICE_BYTES + 1)


def count(low: int, high: int) -> Callable[[str], int]:
    def parse(text: str) -> int:
        if not (text.isdecimal() and low <= int(text) <= high):
            raise argparse.ArgumentTypeError(f"{text!r} is not a whole number from {low} to {high}")
        return int(text)

    return parse


def number(low: float, high: float) -> Callable[[str], float]:
    def parse(text: str) -> float:
        try:
            value = float(text)
        except ValueError:
            value = math.nan
        if not low <= value <= high:
            raise argparse.ArgumentTypeError(
                f"{text!r} is not a number from {low:g} to {high:,.10g}"
            )
        return value

    return parse


def size(text: str) -> int:
    try:
        return parse_size(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def slice_size(text: str) -> int:
    if size(text) not in SLICE_BYTES:
        raise argparse.ArgumentTypeError(f"a slice here is {SLICE_BYTES.start} bytes to 64MiB")
    return size(text)


def named(text: str) -> str:
    """An empty value, as from an unset shell variable, must not pass for an absent option."""
    if not text.strip():
        raise argparse.ArgumentTypeError("it is empty")
    return text


def output(text: str) -> Path:
    """A file to write after a run. A bad place is refused before the run, not after it."""
    path = Path(text)
    if path.is_dir() or not path.parent.is_dir():
        raise argparse.ArgumentTypeError(f"{text!r} is not a file in a folder that exists")
    return path


def add_gone(parser: argparse.ArgumentParser) -> None:
    about = "no node that has left this fixed list will return to it with its blocks"
    parser.add_argument("--gone", action="store_true", help=about)


class UnconfirmedError(ConnectionError):
    """The store has not confirmed the command, which therefore exits with 1."""


def say(line: str) -> None:
    print(line, file=sys.stderr, flush=True)
