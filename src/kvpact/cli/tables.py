"""Tables for a terminal."""

from collections.abc import Sequence


def aligned(rows: Sequence[Sequence[str]], left: int) -> list[str]:
    """Columns with nothing under their heading are left out. The first `left` are text."""
    columns = [column for column in zip(*rows, strict=True) if any(column[1:])]
    padded = []
    for index, column in enumerate(columns):
        pad, width = str.ljust if index < left else str.rjust, max(map(len, column))
        padded.append([pad(cell, width) for cell in column])
    return ["  ".join(row).rstrip() for row in zip(*padded, strict=True)]


def printable(lines: Sequence[str]) -> str:
    """Some of it comes from other machines, and must not steer the terminal."""
    return "\n".join("".join(filter(str.isprintable, line)) for line in lines)
