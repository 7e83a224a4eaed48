"""Withholds a node's old writes while its log may lack a ban, as `protocol/vouching.py` describes.
Pure: no I/O and no clock.

Until its log is whole, the node marks each new write as it comes. Once it has any old one, it
takes all without a mark for old. So a lost mark costs a miss, and never serves a banned block.

Nothing is dropped. Readers pass over the old writes, and offloads store others beside them.
"""

import logging
from collections import defaultdict
from collections.abc import Iterable, Iterator
from math import inf

from kvpact.node.quarantine.seal import Seal
from kvpact.protocol.revocations import WINDOW_STAMPS, Log
from kvpact.protocol.vouching import ALWAYS

SPARE_MARKS = 1 << 16  # beyond twice those that were last found in use, before it looks again
REPORTS_APART_S = 60.0

log = logging.getLogger(__name__)


class Quarantine:
    def __init__(self, in_force: Log) -> None:
        """All logs count as whole, unless `resume` is called."""
        self.doubted_s = ALWAYS  # the date of the start without a seal. Only eras go by it
        self.withheld = 0  # how often a request has passed over old writes
        self._in_force, self._seal = in_force, Seal()
        self._whole = set[bytes]()  # stores
        # By store, the windows of stamps that have new writes. A drive's index has no room to say.
        self._marks = defaultdict[bytes, set[int]](set)
        self._kept: defaultdict[bytes, set[int]] | None = None  # so far, during `forget_gone`
        self._most_marks = SPARE_MARKS
        self._reported, self._report_s = 0, -inf

    def resume(self, doubted_s: float, seal: Seal) -> None:
        self.doubted_s, self._seal = doubted_s, seal
        for store_id, windows in seal.read():
            if windows:
                self._marks[store_id].update(windows)
            else:
                self._whole.add(store_id)
        self.note_bans()

    def is_whole(self, store_id: bytes) -> bool:
        """A caller that names no store has no log. Every rank and every node names one."""
        return store_id in self._whole or self.doubted_s == ALWAYS or not store_id

    def may_withhold(self, store_id: bytes) -> bool:
        return self._seal.has_old and not self.is_whole(store_id)

    def vouch(self, store_id: bytes) -> None:
        if not self.is_whole(store_id):
            self._whole.add(store_id)
            self._marks.pop(store_id, None)
            self._rewrite_seal()

    def note_bans(self) -> None:
        """Before the node confirms any."""
        if self._in_force.ban_count > self._seal.ban_count:
            self._seal.update(self._in_force.ban_count, self._seal.has_old)

    def era_entries(self, store_id: bytes) -> list[bytes]:
        """What that store's log must have before a tenant writes."""
        may_lack_bans = self.may_withhold(store_id) or not self._in_force.shared_eras
        return self._in_force.shared_era_from(self.doubted_s if may_lack_bans else ALWAYS)

    def note_new(self, store_id: bytes, stamps: Iterable[int]) -> None:
        """These writes come from a rank, or from a node that serves them. The node must have them
        by the end of this turn, if only half received."""
        if not self.is_whole(store_id):
            windows, marks = _windows(stamps), self._marks[store_id]
            if self._kept is not None:
                self._kept[store_id] |= windows
            if windows := windows - marks:
                marks |= windows
                self._seal.add(store_id, windows)

    def note_old(self) -> None:
        """Before the node takes a write that is not new."""
        if not self._seal.has_old:
            self._seal.update(self._seal.ban_count, True)

    def serves(self, store_id: bytes, stamps: Iterable[int]) -> bool:
        """All of these writes."""
        return not self.may_withhold(store_id) or _windows(stamps) <= self._marks[store_id]

    def withholds(self, store_id: bytes, stamps: Iterable[int]) -> bool:
        """Any of these writes, from a request."""
        self.withheld += (is_withheld := not self.serves(store_id, stamps))
        return is_withheld

    @property
    def has_too_many_marks(self) -> bool:
        return self._kept is None and sum(map(len, self._marks.values())) > self._most_marks

    def forget_gone(self, held: Iterable[Iterable[int]]) -> Iterator[None]:
        """Drops the marks of writes that the node no longer has, in as many steps as `held` takes
        to give the stamps of all others. New ones may come between two steps."""
        kept = self._kept = defaultdict[bytes, set[int]](set)
        for windows in map(_windows, held):
            for store_id, marks in self._marks.items():
                kept[store_id] |= windows & marks
            yield
        self._marks = defaultdict(set, {store_id: kept[store_id] for store_id in self._marks})
        self._kept, self._most_marks = None, 2 * sum(map(len, self._marks.values())) + SPARE_MARKS
        self._rewrite_seal()

    def report(self, now: float) -> None:
        if self.withheld > self._reported and now >= self._report_s:
            log.warning(
                "withheld old blocks %d times, since a node that is away may know of a ban. "
                "`kvpact status` names it; see docs/weights.md",
                self.withheld - self._reported,
            )
            self._reported, self._report_s = self.withheld, now + REPORTS_APART_S

    def _rewrite_seal(self) -> None:
        self._seal.clear()
        for store_id in self._whole:
            self._seal.add(store_id, ())
        for store_id, marks in self._marks.items():
            if marks:
                self._seal.add(store_id, marks)


def _windows(stamps: Iterable[int]) -> set[int]:
    """Stamps begin at random, so two offloads all but never share a window."""
    return {stamp // WINDOW_STAMPS for stamp in stamps}
