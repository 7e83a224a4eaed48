"""Withholds a node's old blocks while its log may lack a ban, as `protocol/vouching.py` describes.
Pure: no I/O and no clock.

Nothing is dropped. Readers miss those blocks, and offloads write them anew, so the node stores and
serves as an empty one would. Only ranks vouch, and those of 0.10 cannot, so they are served all.
"""

import logging
from collections import OrderedDict
from collections.abc import Callable, Iterable
from contextlib import suppress
from math import inf

from msgspec import DecodeError, Struct, msgpack

from kvpact.node.disk.tier import Tier
from kvpact.node.index.hiding import Hiding
from kvpact.node.index.index import Index
from kvpact.node.memory.arena import Numbers
from kvpact.node.memory.segment import Segment
from kvpact.node.serve.batches import unpack_ids, unpack_stamps
from kvpact.protocol import codes
from kvpact.protocol.messages import Get, Lookup, Offload, Walk
from kvpact.protocol.stamps import first_stamp
from kvpact.protocol.vouching import ALWAYS
from kvpact.sizes import MAX_KEYS

MAX_NEW_OFFLOADS = 1 << 18  # that it tells from the old ones. Earlier ones are withheld too
SAVED_OFFLOADS_A_SECOND = 1 << 13  # so a long note is written less often
REPORTS_APART_S = 60.0

log = logging.getLogger(__name__)


class Wholeness(Struct):
    """Since what date a node's logs are whole."""

    own_s: float = ALWAYS  # by its own knowledge
    vouched_s: dict[bytes, float] = {}  # by store
    overlap_s: float = 0.0  # by which older writes' times may lie after `timer_s`
    timer_behind_s: float = 0.0  # of `own_s`, then

    @property
    def timer_s(self) -> float:
        """What the node's timer showed at `own_s`. Writes' times are on that."""
        return self.own_s - self.timer_behind_s


class Quarantine:
    def __init__(self, index: Index) -> None:
        self.born_s = ALWAYS  # when the node first had files
        self.tier: Tier | None = None
        self._withheld, self._report_s = 0, -inf  # blocks since the last report, and the next one
        self._index, self._whole = index, Wholeness()
        self._save: Callable[[Wholeness], None] = lambda _: None
        # A drive's index does not say when a block was written. So new writes are known by their
        # stamps, in spans of MAX_KEYS. None once no caller needs that.
        self._new: OrderedDict[int, None] | None = None
        self._unnoted_until_s = -inf  # new writes from before then may be missing there
        self._save_new: Callable[[bytes], None] = lambda _: None
        self._has_unsaved, self._saved_s = False, -inf

    def resume(self, born_s: float, whole: Wholeness, save: Callable[[Wholeness], None]) -> None:
        self.born_s, self._whole, self._save = born_s, whole, save
        if min([whole.own_s, *whole.vouched_s.values()]) > born_s:
            self._watch()

    def keep_new(self, saved: bytes, save: Callable[[bytes], None], clock_s: float) -> None:
        """After `resume`, so that a plain restart hides nothing that was stored since."""
        self._save_new, self._unnoted_until_s = save, clock_s
        with suppress(DecodeError):
            own_s, spans = msgpack.decode(saved, type=tuple[float, list[int]])
            if self._new is not None and own_s == self._whole.own_s:
                self._new.update(dict.fromkeys(spans))

    def save_new(self, is_last: bool = False) -> None:
        new, clock_s = self._new or (), self._index.clock_s
        is_due = is_last or clock_s > self._saved_s + len(new) / SAVED_OFFLOADS_A_SECOND
        if new and self._has_unsaved and is_due:
            self._save_new(msgpack.encode((self._whole.own_s, list(new))))
            self._has_unsaved, self._saved_s = False, clock_s

    def doubt_about(self, stamps: Iterable[int]) -> float:
        """As in `Doubt`, or infinite if none of these writes is withheld."""
        return inf if self._new is None or all(map(self.is_new, stamps)) else self.born_s

    def doubt(self, store_id: bytes, born_s: float) -> None:
        """As in `Doubt`."""
        if born_s < min(self.born_s, self.whole_since_s(store_id)):
            if not self.holds_for(store_id):
                self._unnoted_until_s = self._index.clock_s
            self.born_s = born_s
            self._watch()
            self._save(self._whole)

    def whole_since_s(self, store_id: bytes) -> float:
        return self._whole.vouched_s.get(store_id, self._whole.own_s)

    def holds_for(self, store_id: bytes) -> bool:
        return self.whole_since_s(store_id) > self.born_s

    def vouch(self, store_id: bytes, since_s: float, stores_in_use: Iterable[bytes]) -> None:
        if since_s < self.whole_since_s(store_id):
            self._whole.vouched_s[store_id] = since_s
            self._save(self._whole)
            if not any(map(self.holds_for, stores_in_use)):
                self._new = self._index.published.on_added = None

    def era_entries(self, store_id: bytes) -> list[bytes]:
        """What that store's log must have before a tenant writes."""
        in_force = self._index.published.revoked
        may_lack_bans = self.holds_for(store_id) or not in_force.shared_eras
        return in_force.shared_era_from(self._whole.own_s if may_lack_bans else ALWAYS)

    def is_new(self, stamp: int) -> bool:
        return self._new is not None and stamp // MAX_KEYS in self._new

    def note_offload(self, offload: Offload) -> None:
        self._note([first := first_stamp(offload.tag), first + offload.count - 1])

    def hide_from(self, read: Walk | Lookup | Get, hiding: Hiding | None) -> None:
        """Gives it an id that no block has, at the same place, for each that is withheld."""
        if isinstance(read, Lookup) and read.amendment:  # which reads nothing
            return
        blocks, index = unpack_ids(read.blocks), self._index
        wanted = None if isinstance(read, Walk) else unpack_stamps(read.wanted, len(blocks))
        if self._whole.timer_s < self._unnoted_until_s:
            self._note_by_time(blocks, wanted)
        shown, (outcome, stamps) = list(blocks), index.look_up(blocks, index.order, wanted, hiding)
        for at, (code, stamp) in enumerate(zip(outcome, stamps, strict=True)):
            # A `Get` is answered later, when a starting drive may have listed more.
            may_be_old = code == codes.HIT or (code == codes.ABSENT and isinstance(read, Get))
            if may_be_old and not self.is_new(stamp):
                shown[at] = blocks[at][:-1] + bytes([blocks[at][-1] ^ 1])
                self._withheld += code == codes.HIT
        read.blocks = b"".join(shown)

    def report(self, now: float) -> None:
        if self._withheld and now >= self._report_s:
            log.warning(
                "withheld %d old blocks, since a node that is away may know of a ban. Start it, or "
                "an empty one at its address, or run `kvpact drain --gone`; see docs/weights.md",
                self._withheld,
            )
            self._withheld, self._report_s = 0, now + REPORTS_APART_S

    def _watch(self) -> OrderedDict[int, None]:
        if self._new is None:
            self._new, self._index.published.on_added = OrderedDict(), self._note_added
        return self._new

    def _note_added(self, segment: Segment) -> None:
        """A copy from another node may be old too."""
        if segment.origin.written_s >= self._whole.timer_s:
            self._note(segment.stamps)

    def _note_by_time(self, blocks: list[bytes], wanted: "Numbers | None") -> None:
        """A drive knows the times only of what this process gave it."""
        index, until_s = self._index, self._unnoted_until_s
        since_s = self._whole.timer_s + self._whole.overlap_s
        writes = [
            (segment.origin.written_s, stamp)
            for _, segment, start, stop in index.find(blocks, index.order, wanted)[1]
            for stamp in segment.stamps[start:stop]
        ]
        spots = self.tier.find(blocks, wanted, range(len(blocks))) if self.tier else ()
        writes += [(bay.index.beginnings.of(at, e), e.stamp) for _, (bay, at, e) in spots]
        self._note([stamp for written_s, stamp in writes if since_s <= written_s <= until_s])

    def _note(self, stamps: Iterable[int]) -> None:
        before = len(new := self._watch())
        new.update(dict.fromkeys([stamp // MAX_KEYS for stamp in stamps]))
        self._has_unsaved |= len(new) > before
        while len(new) > MAX_NEW_OFFLOADS:
            new.popitem(last=False)
