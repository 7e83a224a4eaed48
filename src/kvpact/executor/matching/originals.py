"""Which copy of a hit its key names. Pure: no I/O and no clock.

A key may be kept for long, and may be offloaded again. So it names an *original*: a copy at a home,
where every walk looks, and the retained one if there is such. The copy that is best to read at this
moment is only a *shortcut* (see `transfer/shortcuts.py`).
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple


class Original(NamedTuple):
    """Consecutive blocks of a walk's chain that one home holds."""

    place: int
    start: int
    stop: int
    stamps: bytes
    is_retained: bool

    def stamps_of(self, start: int, stop: int) -> bytes:
        return self.stamps[8 * (start - self.start) : 8 * (stop - self.start)]


def stamps_of_prefix(originals: Sequence[Original], end: int) -> bytes:
    """One write of each block before `end`, or nothing if a block has no original. Where the homes
    differ, it is the retained write, or else the one that comes first."""
    at, stamps = 0, b""
    originals = sorted(originals, key=lambda each: not each.is_retained)
    while at < end:
        if (found := next((o for o in originals if o.start <= at < o.stop), None)) is None:
            return b""
        stamps += found.stamps_of(at, at := min(found.stop, end))
    return stamps


def name(
    originals: Sequence[Original], start: int, stamps: bytes
) -> Iterator[tuple[int, int, int]]:
    """The place, start and stop of the keys for these writes. Each block has some original. Its key
    names the first that is the same write."""
    while stamps:
        some = [each for each in originals if each.start <= start < each.stop]
        same = (each for each in some if each.stamps_of(start, start + 1) == stamps[:8])
        chosen = next(same, some[0])
        count = min(chosen.stop - start, len(stamps) // 8)
        if not stamps.startswith(chosen.stamps_of(start, start + count)):
            count = 1
        yield chosen.place, start, start + count
        start, stamps = start + count, stamps[8 * count :]
