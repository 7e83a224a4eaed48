"""Some of a task's blocks, by their *positions*: rising, and a range where they have no gap."""

from array import array
from collections.abc import Sequence
from operator import itemgetter
from typing import TypeVar

T = TypeVar("T")


def pick(values: Sequence[T], positions: Sequence[int]) -> Sequence[T]:
    """The values at the positions, with no loop in Python."""
    if type(positions) is range:
        return values[positions.start : positions.stop]
    first, last = positions[0], positions[-1]
    if last - first + 1 == len(positions):
        return values[first : last + 1]
    picked: Sequence[T] = itemgetter(*positions)(values)
    return picked


def pick_from_each(rows: Sequence[Sequence[T]], positions: Sequence[int]) -> list[Sequence[T]]:
    if type(positions) is range:
        return list(map(itemgetter(slice(positions.start, positions.stop)), rows))
    return [pick(row, positions) for row in rows]


def put_at(
    target: "bytearray | array[int]", positions: Sequence[int], values: "bytes | array[int]"
) -> None:
    """The reverse of `pick`."""
    if positions and positions[-1] - positions[0] + 1 == len(positions):
        target[positions[0] : positions[-1] + 1] = values  # type: ignore[assignment]
    else:
        for position, value in zip(positions, values, strict=True):
            target[position] = value
