"""Which copy of a hit its key names. Pure: no I/O and no clock.

A key may be kept for long, and may be offloaded again. So it names an *original*: a copy at a home,
where every walk looks, and the one that is kept best. The copy that is best to read at this
moment is only a *shortcut* (see `transfer/shortcuts.py`).
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from kvpact.keys.chains import PIECE_BLOCKS


class Original(NamedTuple):
    """Consecutive blocks of a walk's chain that one home holds."""

    place: int
    start: int
    stop: int
    stamps: bytes
    is_retained: bool
    is_paired: bool

    @property
    def risk(self) -> tuple[bool, bool]:
        """Of a loss. A pair comes first, since a match can retain a write, but not copy it."""
        return not self.is_paired, not self.is_retained

    def stamps_of(self, start: int, stop: int) -> bytes:
        return self.stamps[8 * (start - self.start) : 8 * (stop - self.start)]


class ByPosition:
    """A long chain has hundreds of originals, and each of its pieces concerns only a few."""

    def __init__(self, originals: Sequence[Original]) -> None:
        self._originals, self._numbers = originals, defaultdict[int, list[int]](list)
        for number, each in enumerate(originals):
            for piece in _pieces(each.start, each.stop):
                self._numbers[piece].append(number)

    def within(self, start: int, stop: int) -> list[Original]:
        """Those that have any of these blocks, in their order."""
        numbers = sorted({n for piece in _pieces(start, stop) for n in self._numbers[piece]})
        near = map(self._originals.__getitem__, numbers)
        return [each for each in near if each.start < stop and start < each.stop]


def _pieces(start: int, stop: int) -> range:
    return range(start // PIECE_BLOCKS, (stop - 1) // PIECE_BLOCKS + 1)


def stamps_of_prefix(originals: Sequence[Original], end: int, at: int = 0) -> bytes:
    """One write of each block from `at` to `end`, or nothing if a block has no original. Where the
    homes differ, it is the best-kept write, or else the one that comes first."""
    stamps, ranked = b"", ByPosition(sorted(originals, key=lambda each: each.risk))
    while at < end:
        if (found := next(iter(ranked.within(at, at + 1)), None)) is None:
            return b""
        better = [each.start for each in ranked.within(at, found.stop) if each.risk < found.risk]
        stamps += found.stamps_of(at, at := min(found.stop, end, *better))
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
        better = [
            each.start for each in originals if each.risk < chosen.risk and each.start > start
        ]
        count = min(min([chosen.stop, *better]) - start, len(stamps) // 8)
        if not stamps.startswith(chosen.stamps_of(start, start + count)):
            count = 1
        yield chosen.place, start, start + count
        start, stamps = start + count, stamps[8 * count :]
