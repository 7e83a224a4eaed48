"""What a node answers to replicas of release 0.11, whose calls still ask for an earlier expiry.

Their engines take any hit or miss for a confirmation, and repeat any other answer without end. So
until `kvpact upgrade` the node keeps what they were promised, by the entries that 0.11 would have
put into the log. From then on it changes nothing, and refuses them as `store_full`.
"""

import struct
from collections.abc import Callable
from math import ceil

from kvpact.keys.identity import TENANT_BYTES
from kvpact.node.serve.amendments import Amending
from kvpact.node.serve.batches import unpack_ids, unpack_stamps
from kvpact.node.serve.channel import Channel
from kvpact.node.serve.context import Context
from kvpact.node.serve.logs import Logs
from kvpact.protocol import codes
from kvpact.protocol.debts import Debt, names_of
from kvpact.protocol.expiries import End, Outlasting, expiries, needed_for
from kvpact.protocol.keeping import Amendment
from kvpact.protocol.messages import Answer, Lookup
from kvpact.protocol.revocations import CENSUS, LIFE, MAX_ENTRIES
from kvpact.protocol.shortening import Expire, Expired
from kvpact.protocol.terms import NO_TERMS, Terms
from kvpact.protocol.version import ENDS_LEVEL
from kvpact.timing import SYNC_WAIT_S

MOST_ENTRIES = MAX_ENTRIES // 2  # of a log that gets any of these. The rest is for bans

_LIFE = struct.Struct(f"<Q{TENANT_BYTES}sIQ")  # the kind, a tenant's id, its length, milliseconds
_FOR_EVER_MS = (1 << 64) - 1
_ALL_LIVES_ARE_KNOWN = _LIFE.pack(CENSUS, b"", 0, 0)


class OldReplicas:
    def __init__(self, node: Context, logs: Logs) -> None:
        self._node, self._index, self._logs = node, node.index, logs
        self._longest_ms: dict[tuple[bytes, bytes], int] = {}  # entered, by store and tenant

    @property
    def _shortens(self) -> bool:
        return self._logs.level.in_force < ENDS_LEVEL

    def note_write(self, channel: Channel, terms: Terms | None) -> None:
        """An old replica sends `Expire` only if the log shows that the tenant has longer-lived
        writes. New replicas do not enter theirs."""
        store_id, terms = channel.store_id, terms or NO_TERMS
        if not (self._shortens and channel.level >= ENDS_LEVEL):
            return
        if _ALL_LIVES_ARE_KNOWN not in self._logs.of(store_id):
            return
        life_ms = _FOR_EVER_MS if terms.expire_s is None else ceil(terms.expire_s * 1000)
        if life_ms > (before_ms := self._longest_ms.get((store_id, terms.tenant), -1)):
            life_ms = min(max(life_ms, 2 * before_ms), _FOR_EVER_MS)  # so a tenant needs only a few
            if self._enter(store_id, [_LIFE.pack(LIFE, terms.tenant, len(terms.tenant), life_ms)]):
                self._longest_ms[store_id, terms.tenant] = life_ms

    def amend(self, channel: Channel, lookup: Lookup, amendment: Amendment) -> None:
        if amendment.expire_s is None or not self._shortens:
            return channel.attempt(Amending(channel, lookup, amendment, codes.STORE_FULL))
        index, blocks = self._index, unpack_ids(lookup.blocks)
        end = End.of_call(index.clock_s, amendment.age_s, amendment.expire_s)
        named = set(unpack_stamps(lookup.wanted, len(blocks)) or ())
        # The offload's own writes got their time when it reached this node.
        new = {stamp for _, stamp in index.keeper.doubted(blocks)}
        own_s = amendment.on_arrival(index.clock_s).expires_s
        writes = [*index.keeper.outlasting(blocks, end.latest_s), *index.found_lately(named)]
        writes = [w for w in writes if w.expires_s > (own_s if w.stamp in new else end.latest_s)]
        entries = self._entries_for(writes, end)
        is_entered = self._enter(channel.store_id, entries)
        # A time that has come lapses only at the next request, so this still finds its write.
        amending = Amending(channel, lookup, amendment, codes.STORE_FULL)

        def answer(is_saved: bool) -> None:
            if is_saved or not is_entered:
                channel.attempt(amending)
            else:
                channel.answer(Answer(lookup.id, codes.whole(codes.NODE_UNHEALTHY) * len(blocks)))

        self._once_saved(channel, entries, answer)

    def expire(self, channel: Channel, request: Expire) -> None:
        index, names = self._index, names_of(unpack_ids(request.blocks))
        end = End.of_call(index.clock_s, request.age_s, request.expire_s)
        called_s, writes, longer = index.clock_s - request.age_s, list[Outlasting](), set[bytes]()
        for block in index.ids_named(names):
            found = index.keeper.outlasting([block], end.latest_s, called_s)
            writes += found
            if any(index.published.expiries.of(each.stamp) > end.latest_s for each in found):
                longer.update(names_of([block]))
        tier = self._node.tier
        is_blind = self._node.is_reading_indexes or bool(tier and not tier.is_indexed)
        is_blind |= self._logs.lacks_a_drive()

        def send(code: int, for_all: bool) -> None:
            outcome = bytes(code if for_all or name in longer else codes.ABSENT for name in names)
            channel.send(Expired(request.id, outcome, self._node.clock()))

        if not self._shortens:
            return send(codes.STORE_FULL, for_all=bool(request.owed_to))
        entries = self._entries_for(writes, end)
        if request.owed_to or is_blind:  # nobody can say which writes there are
            horizon_s = index.published.revoked.horizon_s
            until_s = needed_for(max(index.clock_s, horizon_s), horizon_s)
            debts = [Debt(name, called_s, end.time_s) for name in names]
            for lead_s in request.leads_s:
                entries += [debt.for_clock(lead_s).entry(request.tenant, until_s) for debt in debts]
        self._enter(channel.store_id, entries)

        def answer(is_saved: bool) -> None:
            # The replica would pass over STORE_FULL, for the blocks that it has not found.
            send(codes.HIT if is_saved else codes.NODE_UNHEALTHY, for_all=not is_saved)

        self._once_saved(channel, entries, answer)

    def _entries_for(self, writes: list[Outlasting], end: End) -> list[bytes]:
        """By which they end in time. Another call's count too, but may be unsaved yet."""
        published = self._index.published
        known = {w: published.expiries.entry_for(w.stamp, end.latest_s) for w in writes}
        new = [write for write, entry in known.items() if not entry]
        old = dict.fromkeys(filter(None, known.values()))
        return [*old, *expiries(new, end.time_s, published.revoked.horizon_s)]

    def _enter(self, store_id: bytes, entries: list[bytes]) -> bool:
        """False if the log has no room."""
        if has_room := bool(store_id) and len(self._logs.of(store_id).entries) < MOST_ENTRIES:
            self._logs.add(store_id, entries)
        return has_room

    def _once_saved(
        self, channel: Channel, entries: list[bytes], then: Callable[[bool], None]
    ) -> None:
        """`then` is given False if the log lacks some, and the drives have had their time."""
        logs, loop = self._logs, self._node.loop
        asked_s = loop.now

        def attempt(may_wait: bool) -> bool:
            is_saved = not logs.of(channel.store_id).lacks(entries)
            may_wait |= 0 < loop.now - asked_s < SYNC_WAIT_S
            if may_wait and logs.awaits_drives and not is_saved:
                return False
            then(is_saved)
            return True

        channel.attempt(attempt)
