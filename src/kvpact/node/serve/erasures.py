"""Has a node's erased, retired and expired bytes overwritten, and tells how far that has got.

The log alone keeps such blocks from being served. A wipe of memory and of each drive follows, and
covers the entries that the node knew when it began. No wipe is recorded as done: a node that starts
makes one for its whole log. So a crash halfway, or files from a backup, need no further rule.

Expired bytes go by the same wipes, EXPIRED_WIPE_S after the first of them has ended. Files that
the node has found may have any, so those count as having ended at its start.
"""

import logging
from collections.abc import Callable, Iterator
from math import inf

from kvpact.node.index.wipe import MemoryWipe
from kvpact.node.memory.arena import GRAIN_BYTES
from kvpact.node.serve.context import Context
from kvpact.node.volume.known_drives import KnownDrives
from kvpact.protocol.queries import AskWiped, Wiped
from kvpact.timing import EXPIRED_WIPE_S, SWEEP_S, TICK_S

log = logging.getLogger(__name__)

Sync = Callable[[Callable[[Exception | None], None]], None]
"""Writes the arena through to its file, away from the loop. Then it calls back, on the loop."""


class Erasures:
    def __init__(self, node: Context) -> None:
        self.sync: Sync = lambda done: done(None)
        self.synced_bytes: Callable[[], int] = lambda: 0  # so far
        self.drives = KnownDrives()
        self._node, self._erasing = node, node.index.published.revoked.erasing
        self._wiped = 0  # of those entries, in memory
        self.buffers: list[
            memoryview
        ] = []  # that slices pass through, and are unused between turns
        self._spills = 0  # of the arena's, that are wiped
        self._wipe: MemoryWipe | None = None
        self._steps: Iterator[float] | None = None
        self._due_s = -inf
        self._trouble = ""
        self._wiping_s = inf  # the first expiry that the wipe of memory is for, until it succeeds

    @property
    def expired_for_s(self) -> float:
        """Since the first expiry whose bytes may be left."""
        index, tier = self._node.index, self._node.tier
        on_drives_s = [bay.first_expiry_s for bay in tier.bays] if tier else []
        return max(index.clock_s - min(index.arena.first_expiry_s, self._wiping_s, *on_drives_s), 0)

    @property
    def unwiped(self) -> int:
        """As in `NodeStats`."""
        tier = self._node.tier
        return len(self._erasing) - (min(self._wiped, tier.wiped) if tier else self._wiped)

    def turn(self, now: float) -> float:
        """Returns how long the node may then sleep."""
        index = self._node.index
        if index.arena.first_expiry_s + EXPIRED_WIPE_S <= index.clock_s:
            self._wiping_s = min(self._wiping_s, index.arena.first_expiry_s)
        is_clean = self._wiped == len(self._erasing) and self._spills == index.arena.spills
        if is_clean and self._wiping_s == inf:
            return inf
        if now >= self._due_s:
            self._steps = steps = self._steps or self._wipe_memory()
            self._due_s = now + next(steps, 0)
        return self._due_s - now

    def report(self, request: AskWiped) -> Wiped:
        index, tier, wipe = self._node.index, self._node.tier, self._wipe
        if request.entry not in index.published.revoked:
            return Wiped(request.id, False, trouble="it has lost its log")
        left_bytes = wipe.left_bytes if wipe else 0
        trouble = self._trouble or (tier.trouble if tier else "")
        if left_bytes and not trouble:
            trouble = f"transfers that have not ended hold {left_bytes} bytes of its memory"
        # A model's retirement erases through other entries, so it needs them all.
        number = self._erasing.get(request.entry, len(self._erasing) - 1)
        progress = (self._wiped + bool(wipe)) * index.arena.capacity_bytes - left_bytes
        progress += self.synced_bytes()
        progress = (progress + (tier.wipe_progress if tier else 0)) // GRAIN_BYTES
        if number >= len(self._erasing) - self.unwiped:
            return Wiped(request.id, False, progress, trouble)
        if request.gives_up_drives:
            self.drives.give_up()
        return Wiped(request.id, True, progress, trouble, left_out_drives=self.drives.left_out)

    def _wipe_memory(self) -> Iterator[float]:
        index, entries = self._node.index, len(self._erasing)
        spills, self._wiping_s = index.arena.spills, min(self._wiping_s, index.arena.first_expiry_s)
        if index.is_blank:
            index.arena.first_expiry_s = inf
        else:
            self._wipe = MemoryWipe(index, self._node.region.view)
            yield from self._wipe.steps()
        for buffer in self.buffers:
            buffer[:] = bytes(len(buffer))
        outcome: list[Exception | None] = []
        self.sync(outcome.append)
        while not outcome:
            yield TICK_S
        self._trouble = f"it cannot sync its blocks: {outcome[0]}" if outcome[0] else ""
        if self._trouble:
            log.error("it cannot overwrite erased or expired bytes: %s", self._trouble)
            yield SWEEP_S
        else:
            self._wiped, self._spills, self._wiping_s = entries, spills, inf
        self._wipe = self._steps = None
