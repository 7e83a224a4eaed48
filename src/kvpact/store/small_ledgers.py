"""Gives the ledger of an earlier format the size of today's, so that it can grow.

The cells follow the marks, so they must move. They keep their numbers, and the ledger its digest.
The new beginning of the file is laid out in another one first, and is copied back from there as
often as a kill makes that necessary.
"""

import os
from contextlib import suppress
from typing import BinaryIO

from kvpact.store.ledger import CELL_BYTES

_STEP_BYTES = 1 << 20


def used_bytes(ledger: BinaryIO) -> int:
    """Up to its last page that was ever written. The lowest cells are taken first, so with large
    blocks this is a tiny part. A file system that cannot tell says that all were."""
    end = 0
    with suppress(OSError):  # there is no more
        while True:
            end = ledger.seek(ledger.seek(end, os.SEEK_DATA), os.SEEK_HOLE)
    return end


def lay_out(small: BinaryIO, moved: BinaryIO, full_bytes: int) -> None:
    marks, full_marks = (size // (1 + CELL_BYTES) for size in (small.seek(0, 2), full_bytes))
    cell_bytes = used_bytes(small) - marks
    small.seek(0)
    _copy(small, moved, marks)
    moved.truncate(full_marks)
    moved.seek(full_marks)
    _copy(small, moved, cell_bytes)


def put_back(moved: BinaryIO, ledger: BinaryIO, full_bytes: int) -> None:
    ledger.truncate(full_bytes)
    _copy(moved, ledger, full_bytes)


def _copy(source: BinaryIO, target: BinaryIO, most_bytes: int) -> None:
    while most_bytes > 0 and (data := source.read(min(most_bytes, _STEP_BYTES))):
        most_bytes -= target.write(data)
