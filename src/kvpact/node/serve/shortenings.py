"""Gives an earlier expiry to a node's writes of some blocks, at whichever places they lie.

It is asked to by `Expire`, or by a debt in the log (`protocol/debts.py`). Only writes that began
before the call are shortened, so a late message ends no block that has been stored anew.
A debt stays unpaid while a drive is finding out when some write began.
"""

from collections.abc import Iterable
from itertools import chain
from math import inf
from operator import attrgetter

from kvpact.node.disk.index import DriveIndex
from kvpact.node.memory.segment import Origin
from kvpact.node.serve.arrears import Arrears
from kvpact.node.serve.batches import unpack_ids
from kvpact.node.serve.census import Census
from kvpact.node.serve.channel import Channel
from kvpact.node.serve.context import Context
from kvpact.node.serve.logs import Logs
from kvpact.node.serve.withholding import Withholding
from kvpact.protocol import codes
from kvpact.protocol.dates import told_lag_s
from kvpact.protocol.debts import (
    NAME_BYTES,
    ROUNDING_S,
    STEM_BYTES,
    Blanket,
    Debt,
    account_in,
    accounts_of,
    is_blanket,
    name_of_node,
    names_a_block,
    names_of,
    receipt_for,
)
from kvpact.protocol.expiries import End, Outlasting, expiries, needed_for, with_lead
from kvpact.protocol.messages import Answer, Shorten
from kvpact.protocol.rounds import Expire, Expired, Itemize, items_of
from kvpact.timing import NODE_SILENCE_S, OVERDUE_S

SYNC_WAIT_S = NODE_SILENCE_S - OVERDUE_S  # for the drives to save an entry or a renewal
FORFEITS_APART_S = 2.0  # each goes through all of memory


class Shortenings:
    def __init__(self, node: Context, logs: Logs) -> None:
        self.arrears = Arrears(node, logs)
        self.withholding = Withholding(node, logs, self.arrears)
        self.census = Census(node, logs, self.withholding)
        # While the node reads its indexes, or trailers. By name, with their stores.
        self.unpaid: dict[bytes, dict[bytes, bytes]] = {}
        self._node, self._index, self._logs = node, node.index, logs
        self._put_off: dict[bytes, bytes] = {}  # blankets, with their stores
        self._forfeited_s = -inf
        logs.pay = self._pay

    @property
    def _is_reading(self) -> bool:
        tier = self._node.tier
        return self._node.is_reading_indexes or bool(tier and tier.is_dating)

    def turn(self) -> float:
        """Returns how long the node may then sleep."""
        if self.unpaid and not self._is_reading:
            unpaid, self.unpaid = self.unpaid, {}
            self._add_all(each for some in unpaid.values() for each in some.items())
        if self._put_off and self._index.clock_s >= self._forfeited_s + FORFEITS_APART_S:
            put_off, self._put_off = self._put_off, {}
            self._add_all(put_off.items())
        self.arrears.turn()
        is_busy, sleep_s = self.withholding.turn(), self.census.turn()
        return 0 if self._logs.save_lives() or is_busy else sleep_s

    def pay_for(self, blocks: list[bytes]) -> None:
        """Before a request for these is answered, if any debt is `unpaid`."""
        for block in blocks:
            for entry, store_id in self.unpaid.get(block[-NAME_BYTES:], {}).items():
                self._logs.add(store_id, self._payment([block], Debt.of(entry))[1])

    def enter(self, store_id: bytes, writes: list[Outlasting], end: End) -> list[bytes]:
        """Returns the entries that must be saved for it to hold. Another call's count too."""
        known, new = self._entries_for(writes, end)
        if entries := known + new:
            self._add(store_id, entries, self._index.published.expiries.has_room_for(new))
        return entries

    def expire(self, channel: Channel, request: Expire) -> None:
        index, logs, store_id = self._index, self._logs, channel.store_id
        names, asked_s = names_of(unpack_ids(request.blocks)), self._node.loop.now
        end = End.of_call(index.clock_s, request.age_s, request.expire_s)
        # The age is too small if the request was held up, and the date if it is old news.
        latest_call_s = index.clock_s - request.age_s
        called_s, blocks = min(latest_call_s, request.date_s), index.ids_named(names)
        writes = index.keeper.outlasting(blocks, end.latest_s, called_s)
        most = index.keeper.outlasting(blocks, end.latest_s, latest_call_s)
        is_vague = latest_call_s - called_s > NODE_SILENCE_S and bool(most or request.owed_to)
        if is_vague or (len(most) > len(writes) and not request.is_repeated):
            return channel.send(Expired(request.id, b"", index.clock_s))
        entries = self.enter(store_id, writes, end)
        # Whoever pays these cannot ask for a fresh date.
        debts = [Debt(name, latest_call_s, end.time_s) for name in names]
        if request.owed_to:
            entries += (owed := self._owe(store_id, request, debts))
            is_blind = not owed
        else:
            is_blind = self._node.is_reading_indexes
        covered = [Blanket.of(entry).node for entry in filter(is_blanket, entries)]
        billed = tuple(alias for alias in request.aliases if alias in covered)
        times_s = tuple(debts[0].for_clock(lead_s)[1:] for lead_s in request.leads_s if billed)
        for_drives = [] if is_blind or request.owed_to else debts
        drives_will_pay = self.arrears.owe(request.tenant, for_drives)
        lives, outlasting = self.census.hurry(store_id), index.keeper.outlasting
        shortened = {
            *names_of(b for b in blocks if writes and outlasting([b], end.latest_s, called_s))
        }

        def answer(may_wait: bool) -> bool:
            unsaved = logs.of(store_id).lacks(entries)
            may_wait |= 0 < self._node.loop.now - asked_s < SYNC_WAIT_S
            is_saving = may_wait and (logs.awaits_drives or self.unpaid)
            if is_saving and (unsaved or not drives_will_pay()):
                return False
            code = codes.NODE_UNHEALTHY if logs.are_in_force(entries) else codes.STORE_FULL
            if is_blind or (unsaved and request.owed_to) or not drives_will_pay():
                outcome = codes.whole(code) * len(names)
            else:
                code = code if unsaved else codes.HIT
                outcome = bytes(code if name in shortened else codes.ABSENT for name in names)
            is_counted = lives is not None and not logs.of(store_id).lacks(lives)
            date_s = self._node.clock()
            channel.send(Expired(request.id, outcome, date_s, is_counted, billed, times_s))
            return True

        channel.attempt(answer)

    def shorten(self, channel: Channel, request: Shorten) -> None:
        index, logs, blocks = self._index, self._logs, unpack_ids(request.blocks)
        end = End.of_call(index.clock_s, request.age_s, request.expire_s)
        called_s = min(index.clock_s - request.age_s, request.date_s + told_lag_s(channel.level))
        writes = self._begun_before(blocks, end, called_s)
        entries = self.enter(channel.store_id, writes, end)
        is_saving = bool(logs.of(channel.store_id).lacks(entries)) and logs.awaits_drives
        must_ask_again = is_saving or self._is_reading
        channel.answer(Answer(request.id, codes.whole(codes.STAGED) * must_ask_again))

    def itemize(self, channel: Channel, request: Itemize) -> None:
        if self._node.is_reading_indexes or not channel.store_id:
            return channel.answer(Answer(request.id, codes.whole(codes.STAGED)))
        payment: list[bytes] = []
        for debt, names in (item.split() for item in request.items):
            if blocks := self._index.ids_named(names):
                payment += chain(*self._payment(blocks, debt))
        self._logs.add(channel.store_id, payment)
        if self._is_reading:
            return channel.answer(Answer(request.id, codes.whole(codes.STAGED)))
        self.arrears.keep(request.items)
        self.withholding.note_items(channel.store_id, request, payment)
        channel.answer(Answer(request.id))

    def _withhold(self, blankets: list[Blanket], own_name: bytes) -> list[bytes]:
        """The writes that they cover, here alone. Returns entries for those that have long awaited
        their verdicts, and so may have been reported `stored`."""
        published, by_account = self._index.published, dict[bytes, Blanket]()
        for blanket in sorted(blankets, key=attrgetter("expires_s")):
            first = by_account.setdefault(blanket.account, blanket)
            if blanket.life_s < first.life_s:
                by_account[first.account] = first._replace(
                    called_s=first.expires_s - blanket.life_s
                )

        def covering(origin: Origin) -> list[Blanket]:
            write, life_s = (origin.tenant, origin.expires_s), origin.expires_s - origin.written_s
            found = map(by_account.get, accounts_of(*write))
            return [b for b in found if b and b.covers(*write) and life_s > b.life_s + ROUNDING_S]

        self.withholding.pay(blankets, own_name, lambda segment: bool(covering(segment.origin)))
        entries: list[bytes] = []
        for segment in chain.from_iterable(self._index.scan_doubts()):
            origin = segment.origin
            writes = [Outlasting(each, origin.tenant, origin.expires_s) for each in segment.stamps]
            for blanket in covering(origin):
                if origin.written_s < max(blanket.called_s, published.clock_s - OVERDUE_S):
                    entries += chain(*self._entries_for(writes, self._end_at(blanket.expires_s)))
        return entries

    def pay_on(self, drive: DriveIndex, debts: list[Debt]) -> None:
        """For the writes that it has just listed. All others have had these debts, or are later."""
        entries: list[bytes] = []
        for debt, names in (item.split() for item in items_of(debts) + self.arrears.items):
            if blocks := drive.ids_named(names):
                stamps = {entry.stamp for block in blocks for entry in drive.lasting_writes(block)}
                writes = self._begun_before(
                    blocks, end := self._end_at(debt.expires_s), debt.called_s
                )
                entries += chain(*self._entries_for([w for w in writes if w.stamp in stamps], end))
            self._node.keep_talking()
        for store_id in self._logs.stores:
            self._logs.add(store_id, entries)

    def _owe(self, store_id: bytes, request: Expire, debts: list[Debt]) -> list[bytes]:
        """Returns the entries that must be saved, or none if the log is full."""
        in_force, tenant = self._index.published.revoked, request.tenant
        until_s = needed_for(max(self._index.clock_s, in_force.horizon_s), in_force.horizon_s)
        debts = [debt.for_clock(lead_s) for lead_s in request.leads_s for debt in debts]
        life_s = with_lead(request.expire_s)
        entries = in_force.debts.entries_for(
            tenant, debts, request.owed_to, until_s, life_s=life_s, aliases=request.aliases
        )
        self._add(store_id, entries, bool(entries))
        return entries

    def _add(self, store_id: bytes, entries: list[bytes], has_room: bool) -> None:
        if store_id and has_room:
            self._logs.add(store_id, entries)
        else:
            self._logs.refusals += 1

    def _pay(self, store_id: bytes, entries: list[bytes]) -> list[bytes]:
        """As `Logs.pay`."""
        debts, blankets = [*filter(names_a_block, entries)], [*filter(is_blanket, entries)]
        receipts = [entry for entry in entries if not (names_a_block(entry) or is_blanket(entry))]
        return self._pay_debts(store_id, debts) + self._pay_blankets(store_id, blankets) + receipts

    def _pay_debts(self, store_id: bytes, entries: list[bytes]) -> list[bytes]:
        by_account, payment = dict[bytes, list[Debt]](), list[bytes]()
        for entry in () if self._node.is_reading_indexes else entries:
            by_account.setdefault(account_in(entry), []).append(Debt.of(entry))
        for account, debts in by_account.items():
            self.arrears.owe(account, debts)
            for debt, names in (item.split() for item in items_of(debts)):
                payment += chain(*self._payment(self._index.ids_named(names), debt))
        if not self._is_reading:
            return payment + entries
        for entry in entries:
            self.unpaid.setdefault(Debt.of(entry).name, {})[entry] = store_id
        return payment

    def _pay_blankets(self, store_id: bytes, entries: list[bytes]) -> list[bytes]:
        """A listed node is told its address by the first rank, which then brings them again."""
        node, clock_s = self._node, self._index.clock_s
        if not (name := node.member.name if node.member else node.lists.own_address(store_id)):
            return []
        stem = (own_name := name_of_node(name))[:STEM_BYTES]
        own = {e: each for e in entries if (each := Blanket.of(e)).node.startswith(stem)}
        if not own:
            return entries
        # A replica that cannot reach the node answers each receipt with a new blanket.
        is_resting = clock_s < self._forfeited_s + FORFEITS_APART_S
        if is_resting and all(each.called_s > self._forfeited_s for each in own.values()):
            self._put_off.update(dict.fromkeys(own, store_id))
            return [entry for entry in entries if entry not in own]
        self._forfeited_s = clock_s - OVERDUE_S  # calls that had begun may yet make one
        return [*self._withhold(list(own.values()), own_name), *map(receipt_for, own), *entries]

    def _add_all(self, stores: Iterable[tuple[bytes, bytes]]) -> None:
        """Entries, each with its store."""
        by_store: dict[bytes, list[bytes]] = {}
        for entry, store_id in stores:
            by_store.setdefault(store_id, []).append(entry)
        for store_id, entries in by_store.items():
            self._logs.add(store_id, entries)

    def _end_at(self, time_s: float) -> End:
        return End(time_s, max(time_s, self._index.clock_s))

    def _payment(self, blocks: list[bytes], debt: Debt) -> tuple[list[bytes], list[bytes]]:
        """The call has been confirmed, so these take what room they need."""
        end = self._end_at(debt.expires_s)
        return self._entries_for(self._begun_before(blocks, end, debt.called_s), end)

    def _begun_before(self, blocks: list[bytes], end: End, called_s: float) -> list[Outlasting]:
        """While the node `_is_reading` there may be more, which no reader is served."""
        writes, tier = (
            self._index.keeper.outlasting(blocks, end.latest_s, called_s),
            self._node.tier,
        )
        unknown = tier.date(blocks, {each.stamp for each in writes}, called_s) if tier else ()
        return [write for write in writes if write.stamp not in unknown]

    def _entries_for(
        self, writes: Iterable[Outlasting], end: End
    ) -> tuple[list[bytes], list[bytes]]:
        """Those that are in force already, and new ones."""
        published = self._index.published
        covers = {w: published.expiries.entry_for(w.stamp, end.latest_s) for w in writes}
        uncovered = [write for write, entry in covers.items() if not entry]
        new = expiries(uncovered, end.time_s, published.revoked.horizon_s)
        return list(dict.fromkeys(filter(None, covers.values()))), new
