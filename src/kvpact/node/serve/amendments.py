"""A `Lookup` that gives the writes which it names a retention, and checks them against an expiry.

A write's expiry never changes. One that ends later than a write that began now would is refused,
and left as it is. So a call that repeats an `expire_s` is never refused.
"""

from array import array
from itertools import compress
from math import inf

from kvpact.net.links import ProtocolError
from kvpact.node.copy.seconding import Seconding
from kvpact.node.index.hiding import SHOW_ALL, Ending
from kvpact.node.index.pins import retained_until
from kvpact.node.serve.batches import unpack_ids, unpack_stamps
from kvpact.node.serve.channel import Channel
from kvpact.protocol import codes
from kvpact.protocol.clocks import Filter
from kvpact.protocol.keeping import RETAINED_HIT, Amendment, Keeping
from kvpact.protocol.messages import Answer, Lookup
from kvpact.timing import RECOVERY_S, SYNC_WAIT_S


class Amending:
    """An `Attempt`. It waits only for the drives, and for the nodes with second copies."""

    def __init__(self, channel: Channel, lookup: Lookup, amendment: Amendment) -> None:
        self._channel, self._id = channel, lookup.id
        self._index, self._asked_s = channel.node.index, channel.node.loop.now
        self._blocks = unpack_ids(lookup.blocks)
        if not (stamps := unpack_stamps(lookup.wanted, len(self._blocks))) or 0 in stamps:
            raise ProtocolError("an amendment of no write")
        self._stamps, clock_s = stamps, self._index.clock_s
        self._wanted = amendment.on_arrival(clock_s)
        self._until_s = amendment.retain_s and retained_until(clock_s, amendment.retain_s)
        # An offload's writes got their time after it began.
        self._own_s = self._wanted.retained_s - amendment.age_s - RECOVERY_S
        self._is_readers = amendment.is_readers
        self._found = self._index.look_up(self._blocks, self._index.order, stamps, SHOW_ALL)[0]
        self._writes, copying = list(zip(self._blocks, stamps, strict=True)), channel.node.copying
        expires = amendment.expire_s is not None
        self._outlasting = self._find_outlasting(lookup.filter) if expires else {}
        pairs = copying.pairs_of(channel.store_id) if self._until_s else None
        amended = [write for write in self._writes if write not in self._outlasting]
        self._seconding = Seconding(copying.copier, pairs, amended, self._until_s, self._wake)

    def __call__(self, may_wait: bool) -> bool:
        channel, keeper = self._channel, self._index.keeper
        if may_wait and (self._seconding.awaited or self._awaits_verdict()):
            return False
        granted = [w not in self._outlasting and self._seconding.allows(w) for w in self._writes]
        if self._until_s and self._index.published.pins.is_offered:
            writes = [*compress(self._blocks, granted)], array("Q", compress(self._stamps, granted))
            keeper.amend(*writes, Keeping(retained_s=self._until_s))
            self._index.promise_retention(*writes)
        held = zip(keeper.keepings(self._blocks, self._stamps), granted, strict=True)
        keepings = [keeping if is_granted else None for keeping, is_granted in held]
        are_new = map(keeper.doubted(self._blocks).__contains__, self._writes)
        outcome = bytes(map(self._code, self._found, keepings, are_new))
        may_wait |= 0 < channel.node.loop.now - self._asked_s < SYNC_WAIT_S
        if self._until_s and (unsaved := set(keeper.unsaved(self._blocks, self._stamps))):
            if may_wait:
                return False
            outcome = bytes(
                codes.HIT if at in unsaved and code == RETAINED_HIT else code
                for at, code in enumerate(outcome)
            )
        if self._outlasting:
            outcome = bytes(map(self._outlasting.get, self._writes, outcome))
            refusals = [*map(self._outlasting.get, self._writes)]
            self._index.stats.outlasted += sum(c not in (None, codes.CLOCK) for c in refusals)
            self._index.stats.refused_for_clock += codes.CLOCK in refusals
        if self._until_s:
            self._index.stats.retentions += outcome.count(RETAINED_HIT)
            self._index.stats.retentions_refused += outcome.count(codes.HIT)
        twins = channel.node.twins.of(self._blocks) if self._until_s else ()
        answer = Answer(self._id, outcome, self._stamps.tobytes(), twins=twins)
        answer.any_expiring = not self._is_readers and self._wanted.expires_s < inf
        channel.answer(answer)
        return True

    def _awaits_verdict(self) -> bool:
        """A write in doubt cannot be renewed."""
        is_renewal, index = self._is_readers and self._until_s, self._index
        return bool(is_renewal and index.awaited(self._blocks, index.order, SHOW_ALL))

    def _wake(self) -> None:
        self._channel.node.settled = True

    def _find_outlasting(self, accepted: Filter | None) -> dict[tuple[bytes, int], int]:
        """Each with its code."""
        ends, dates, latest_s = self._ends(), self._channel.node.dates, self._wanted.expires_s
        # A hit of the offload that has gone since stays a hit, as with no expiry.
        pairs = zip(self._stamps, self._found, strict=True)
        self._found = bytes(codes.HIT if stamp in ends else code for stamp, code in pairs)
        found = {}
        for block, stamp in self._writes:
            if stamp in ends and dates.timer_at_end_s(ends[stamp], stamp, None) > latest_s:
                # The timer is behind after a reboot, so the date may still end it in time.
                if dates.timer_at_end_s(ends[stamp], stamp, accepted) > latest_s:
                    found[block, stamp] = codes.OUTLASTS
                elif accepted and not accepted.is_sure:
                    found[block, stamp] = codes.CLOCK
        return found

    def _ends(self) -> dict[int, Ending]:
        """By stamp, of the writes that are here, or that an open offload has found here."""
        index, ends = self._index, dict[int, Ending]()
        keepings = index.keeper.keepings(self._blocks, self._stamps)
        for stamp, code, held in zip(self._stamps, self._found, keepings, strict=True):
            if code == codes.HIT:
                ends[stamp] = held or Keeping()
        if gone := set(self._stamps) - ends.keys():
            ends |= {write.stamp: write for write in index.found_lately(gone)}
        return ends

    def _code(self, found: int, held: Keeping | None, is_new: bool) -> int:
        """An offload's own write got its room when it became complete. Its verdict renews it."""
        if found != codes.HIT:
            return codes.ABSENT
        wanted_s = self._wanted.retained_s
        is_retained = held and wanted_s and held.retained_s >= min(wanted_s, held.expires_s)
        if held and wanted_s and is_new and held.retained_s and not self._is_readers:
            is_retained = is_retained or held.retained_s >= self._own_s
        return RETAINED_HIT if is_retained else codes.HIT
