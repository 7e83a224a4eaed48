"""Gives an earlier expiry to a node's writes of some blocks, at whichever places they lie.

It is asked to by `Expire`, or by a debt in the log (`protocol/debts.py`). Only writes that began
before the call are shortened, so a late message ends no block that has been stored anew. A drive's
index does not say when a write began, so one that is only there counts as earlier.
"""

from collections.abc import Iterable

from kvpact.node.serve.batches import unpack_ids
from kvpact.node.serve.census import Census
from kvpact.node.serve.channel import Channel
from kvpact.node.serve.context import Context
from kvpact.node.serve.logs import Logs
from kvpact.protocol import codes
from kvpact.protocol.debts import NAME_BYTES, Debt, names_of
from kvpact.protocol.expiries import End, Outlasting, expiries, needed_for
from kvpact.protocol.messages import Answer, Shorten
from kvpact.protocol.rounds import Expire, Expired
from kvpact.timing import NODE_SILENCE_S, OVERDUE_S

SYNC_WAIT_S = NODE_SILENCE_S - OVERDUE_S  # for the drives to save an entry or a renewal


class Shortenings:
    def __init__(self, node: Context, logs: Logs) -> None:
        self.census = Census(node, logs)
        # While the node still reads its indexes. By name, with their stores.
        self.unpaid: dict[bytes, dict[bytes, bytes]] = {}
        self._node, self._index, self._logs = node, node.index, logs
        logs.pay = self._pay

    def turn(self) -> float:
        """Returns how long the node may then sleep."""
        if self.unpaid and not self._node.is_reading_indexes:
            by_store: dict[bytes, list[bytes]] = {}
            while self.unpaid:
                for entry, store_id in self.unpaid.popitem()[1].items():
                    by_store.setdefault(store_id, []).append(entry)
            for store_id, entries in by_store.items():
                self._logs.add(store_id, entries)
        return self.census.turn()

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
        is_vague = latest_call_s - called_s > NODE_SILENCE_S and bool(most or request.is_owed)
        if is_vague or (len(most) > len(writes) and not request.is_repeated):
            return channel.send(Expired(request.id, b"", index.clock_s))
        entries = self.enter(store_id, writes, end)
        if request.is_owed:
            entries += self._owe(store_id, request.tenant, names, called_s, end)
        is_blind = self._node.is_reading_indexes and not request.is_owed
        lives, outlasting = self.census.hurry(store_id), index.keeper.outlasting
        shortened = {
            *names_of(b for b in blocks if writes and outlasting([b], end.latest_s, called_s))
        }

        def answer(may_wait: bool) -> bool:
            unsaved = logs.of(store_id).lacks(entries)
            may_wait |= 0 < self._node.loop.now - asked_s < SYNC_WAIT_S
            if unsaved and may_wait and (logs.awaits_drives or self.unpaid):
                return False
            code = codes.NODE_UNHEALTHY if logs.are_in_force(entries) else codes.STORE_FULL
            if is_blind or (unsaved and request.is_owed):
                outcome = codes.whole(code) * len(names)
            else:
                code = code if unsaved else codes.HIT
                outcome = bytes(code if name in shortened else codes.ABSENT for name in names)
            is_counted = lives is not None and not logs.of(store_id).lacks(lives)
            channel.send(Expired(request.id, outcome, self._node.clock(), is_counted))
            return True

        channel.attempt(answer)

    def shorten(self, channel: Channel, request: Shorten) -> None:
        index, logs, blocks = self._index, self._logs, unpack_ids(request.blocks)
        end = End.of_call(index.clock_s, request.age_s, request.expire_s)
        called_s = min(index.clock_s - request.age_s, request.date_s)
        writes = index.keeper.outlasting(blocks, end.latest_s, called_s)
        entries = self.enter(channel.store_id, writes, end)
        is_saving = bool(logs.of(channel.store_id).lacks(entries)) and logs.awaits_drives
        must_ask_again = is_saving or self._node.is_reading_indexes
        channel.answer(Answer(request.id, codes.whole(codes.STAGED) * must_ask_again))

    def _owe(
        self, store_id: bytes, tenant: bytes, names: list[bytes], called_s: float, end: End
    ) -> list[bytes]:
        in_force = self._index.published.revoked
        until_s = needed_for(max(self._index.clock_s, in_force.horizon_s), in_force.horizon_s)
        entries = [Debt(name, called_s, end.time_s).entry(tenant, until_s) for name in names]
        self._add(store_id, entries, in_force.debts.has_room_for(entries))
        return entries

    def _add(self, store_id: bytes, entries: list[bytes], has_room: bool) -> None:
        if store_id and has_room:
            self._logs.add(store_id, entries)
        else:
            self._logs.refusals += 1

    def _pay(self, store_id: bytes, entries: list[bytes]) -> list[bytes] | None:
        """As `Logs.pay`."""
        if self._node.is_reading_indexes:
            for entry in entries:
                self.unpaid.setdefault(Debt.of(entry).name, {})[entry] = store_id
            return None
        by_call, payment = dict[Debt, list[bytes]](), list[bytes]()
        for debt in map(Debt.of, entries):
            by_call.setdefault(debt._replace(name=b""), []).append(debt.name)
        for debt, names in by_call.items():
            known, new = self._payment(self._index.ids_named(names), debt)
            payment += known + new
        return payment

    def _payment(self, blocks: list[bytes], debt: Debt) -> tuple[list[bytes], list[bytes]]:
        """The call has been confirmed, so these take what room they need."""
        end = End(debt.expires_s, max(debt.expires_s, self._index.clock_s))
        writes = self._index.keeper.outlasting(blocks, end.latest_s, debt.called_s)
        return self._entries_for(writes, end)

    def _entries_for(
        self, writes: Iterable[Outlasting], end: End
    ) -> tuple[list[bytes], list[bytes]]:
        """Those that are in force already, and new ones."""
        published = self._index.published
        covers = {w: published.expiries.entry_for(w.stamp, end.latest_s) for w in writes}
        uncovered = [write for write, entry in covers.items() if not entry]
        new = expiries(uncovered, end.time_s, published.revoked.horizon_s)
        return list(dict.fromkeys(filter(None, covers.values()))), new
