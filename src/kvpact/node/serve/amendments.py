"""A `Lookup` that amends the writes which it names."""

from array import array
from itertools import compress

from kvpact.net.links import ProtocolError
from kvpact.node.copy.seconding import Seconding
from kvpact.node.index.pins import retained_until
from kvpact.node.serve.batches import unpack_ids, unpack_stamps
from kvpact.node.serve.channel import Channel
from kvpact.node.serve.logs import Logs
from kvpact.node.serve.shortenings import SYNC_WAIT_S, Shortenings
from kvpact.protocol import codes
from kvpact.protocol.expiries import End, Outlasting
from kvpact.protocol.keeping import RETAINED_HIT, Amendment, Keeping
from kvpact.protocol.messages import Answer, Lookup
from kvpact.timing import RECOVERY_S


class Amending:
    """An `Attempt`. It waits only for the drives, and for the nodes with second copies."""

    def __init__(
        self,
        channel: Channel,
        logs: Logs,
        shortenings: Shortenings,
        lookup: Lookup,
        amendment: Amendment,
    ) -> None:
        self._channel, self._logs, self._id = channel, logs, lookup.id
        self._index, self._asked_s = channel.node.index, channel.node.loop.now
        self._blocks = unpack_ids(lookup.blocks)
        if not (stamps := unpack_stamps(lookup.wanted, len(self._blocks))) or 0 in stamps:
            raise ProtocolError("an amendment of no write")
        self._stamps, clock_s = stamps, self._index.clock_s
        self._wanted = amendment.on_arrival(clock_s)
        self._end = End.of_call(clock_s, amendment.age_s, amendment.expire_s)
        self._until_s = amendment.retain_s and retained_until(clock_s, amendment.retain_s)
        # An offload's writes got their time after it began. Release 0.10 does not say who calls.
        self._own_s = self._wanted.retained_s - amendment.age_s - RECOVERY_S
        self._is_readers = amendment.is_readers
        self._found = self._index.look_up(self._blocks, self._index.order, stamps)[0]
        self._departed: dict[int, Outlasting] = {}  # by stamp
        self._entries = [] if amendment.expire_s is None else self._shorten(shortenings)
        is_unsaved = logs.of(channel.store_id).lacks(self._entries)
        self._needs_entry = [*map(self._is_shortened, self._blocks, stamps)] if is_unsaved else []
        self._writes, copying = list(zip(self._blocks, stamps, strict=True)), channel.node.copying
        pairs = copying.pairs_of(channel.store_id) if self._until_s else None
        self._seconding = Seconding(copying.copier, pairs, self._writes, self._until_s, self._wake)

    def __call__(self, may_wait: bool) -> bool:
        channel, logs, keeper = self._channel, self._logs, self._index.keeper
        if may_wait and (self._seconding.awaited or self._awaits_verdict()):
            return False
        granted = [*map(self._seconding.allows, self._writes)]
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
        if logs.of(channel.store_id).lacks(self._entries):
            if may_wait and logs.awaits_drives:
                return False
            code = codes.NODE_UNHEALTHY if logs.are_in_force(self._entries) else codes.STORE_FULL
            pairs = zip(outcome, self._needs_entry, strict=True)
            outcome = bytes(code if needs_entry else own for own, needs_entry in pairs)
        if self._until_s:
            self._index.stats.retentions += outcome.count(RETAINED_HIT)
            self._index.stats.retentions_refused += outcome.count(codes.HIT)
        twins = channel.node.twins.of(self._blocks) if self._until_s else ()
        channel.answer(Answer(self._id, outcome, self._stamps.tobytes(), twins=twins))
        return True

    def _awaits_verdict(self) -> bool:
        """A write in doubt cannot be renewed."""
        is_renewal, index = self._is_readers and self._until_s, self._index
        return bool(is_renewal and index.awaited(self._blocks, index.order))

    def _wake(self) -> None:
        self._channel.node.settled = True

    def _shorten(self, shortenings: Shortenings) -> list[bytes]:
        writes, expires_s = self._outlasting(self._blocks), self._end.latest_s
        if self._found.count(codes.HIT) < len(self._found):
            self._departed = {w.stamp: w for w in self._find_departed() if w.expires_s > expires_s}
            writes += self._departed.values()
        return shortenings.enter(self._channel.store_id, writes, self._end)

    def _outlasting(self, blocks: list[bytes]) -> list[Outlasting]:
        """A new write got its time when its offload reached this node."""
        keeper, expires_s = self._index.keeper, self._wanted.expires_s
        if not (writes := keeper.outlasting(blocks, self._end.latest_s)):
            return []
        new = {stamp for _, stamp in keeper.doubted(blocks)}
        return [each for each in writes if each.stamp not in new or each.expires_s > expires_s]

    def _find_departed(self) -> list[Outlasting]:
        """Hits of the offload that have gone since. They stay hits, as with no expiry."""
        pairs = list(zip(self._stamps, self._found, strict=True))
        writes = self._index.found_lately({stamp for stamp, code in pairs if code != codes.HIT})
        known = {write.stamp for write in writes}
        self._found = bytes(codes.HIT if stamp in known else code for stamp, code in pairs)
        return writes

    def _is_shortened(self, block: bytes, stamp: int) -> bool:
        return bool(self._outlasting([block])) or stamp in self._departed

    def _code(self, found: int, held: Keeping | None, is_new: bool) -> int:
        """An offload's own write got its room when it became complete. Its verdict renews it."""
        if found != codes.HIT:
            return codes.ABSENT
        wanted_s = self._wanted.retained_s
        is_retained = held and wanted_s and held.retained_s >= min(wanted_s, held.expires_s)
        if held and wanted_s and is_new and held.retained_s and not self._is_readers:
            is_retained = is_retained or held.retained_s >= self._own_s
        return RETAINED_HIT if is_retained else codes.HIT
