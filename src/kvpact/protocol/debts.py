"""Entries of the log that take an earlier expiry to nodes that are away. Pure: no I/O and no clock.

Nobody else knows which writes such a node has. So a *debt* names a block, wherever it lies, and
covers its writes that began before the call. A node *pays* it before it saves it or serves that
block: it enters those writes as in `expiries.py`. A debt is passing, but no executor adds a horizon
beyond it until every node has saved it.

Once there is no room for more names, a *blanket* stands for all of a tenant's further calls. Its
node pays it by withholding whatever those may have shortened, and enters a *receipt*. From then on
it stands for no more calls. A blanket for an *alias* of the node stands only for the calls of one
executor, which keeps the names and brings them later (`executor/transfer/bills.py`).

Release 0.10 takes all three for expiries of stamps that no write has, and so only passes them on.
"""

import struct
from collections import Counter
from collections.abc import Iterable, Sequence
from math import inf
from typing import NamedTuple

from kvpact.keys.identity import digest
from kvpact.protocol.horizons import EXPIRY

NAME_BYTES = 8  # the end of a block's id, which is the same at every place. As in ids.c
MOST_DEBTS = 1 << 17  # of all tenants
ASSURED_DEBTS = 256  # of one, whatever the others have, until the log has twice as many
# On Valkey, for tenants that only a server which has missed the census may have longer lives of.
MOST_DEBTS_IN_CENSUS = 1 << 13
MOST_BLANKETS = 1 << 14  # further ones are for all tenants, until there are twice as many
MOST_ALIASED = 1 << 13  # blankets of the log, beyond which no new one is for an alias
MOST_EXACT = 4  # blankets for one tenant and alias. Further ones halve the life
MOST_OPEN = 256  # blankets for one tenant and node. The next covers every time
ROUNDING_S = 0.01  # of a life, by entries and drives

# In place of a tenant's account. No log but a node's own has the second.
ALL_TENANTS, ALL_EXPIRING = b"\xff" * 5, b"\xfe" * 5

# As an expiry's entry, with the call's start, a mark and a name in place of the stamps.
_ENTRY = struct.Struct(f"<BI3s6s2s{NAME_BYTES}s6s2s")
_DEBT, _BLANKET, _RECEIPT = _MARKS = b"\xde\xff", b"\xdd\xff", b"\xdc\xff"
_MARK_AT = 14
STEM_BYTES = 4  # that a node's name shares with its aliases


class Debt(NamedTuple):
    """Its times are Unix times."""

    name: bytes
    called_s: float
    expires_s: float

    @classmethod
    def of(cls, entry: bytes) -> "Debt":
        _, _, _, called, _, name, expires, _ = _ENTRY.unpack(entry)
        return cls(name, _seconds(called), _seconds(expires))

    def entry(self, tenant: bytes, until_s: int) -> bytes:
        what = _packed(self.called_s), _DEBT, self.name, _packed(self.expires_s)
        return _ENTRY.pack(EXPIRY, until_s, tenant, *what, tenant[3:])

    def for_clock(self, lead_s: float) -> "Debt":
        """That is so far ahead."""
        return Debt(self.name, self.called_s + lead_s, self.expires_s and self.expires_s + lead_s)


class Blanket(NamedTuple):
    account: bytes
    node: bytes  # as `name_of_node` or `alias_of` gives it
    called_s: float  # of its first call
    expires_s: float  # none of its calls gives an earlier time

    @property
    def life_s(self) -> float:
        """None of its calls gives a shorter one."""
        return max(self.expires_s - self.called_s, 0)

    @classmethod
    def of(cls, entry: bytes) -> "Blanket":
        return cls(account_in(entry), *Debt.of(entry))

    def entry(self, until_s: int) -> bytes:
        return _marked(Debt(*self[1:]).entry(self.account, until_s), _BLANKET)

    def covers(self, tenant: bytes, expires_s: float) -> bool:
        """A write with that own expiry."""
        return expires_s > self.expires_s and self.account in accounts_of(tenant, expires_s)


def is_debt(entry: bytes) -> bool:
    """Or a blanket, or a receipt."""
    return entry[0] == EXPIRY and entry.startswith(_MARKS, _MARK_AT)


def names_a_block(entry: bytes) -> bool:
    return entry[0] == EXPIRY and entry.startswith(_DEBT, _MARK_AT)


def is_blanket(entry: bytes) -> bool:
    return entry[0] == EXPIRY and entry.startswith(_BLANKET, _MARK_AT)


def receipt_for(blanket: bytes) -> bytes:
    return _marked(blanket, _RECEIPT)


def account_in(entry: bytes) -> bytes:
    """The start of its tenant's id, which will do for the id in all of this module."""
    return entry[5:8] + entry[-2:]


def accounts_of(tenant: bytes, expires_s: float = inf) -> list[bytes]:
    """Those whose blankets concern such a write. The tenant's own comes first."""
    return [tenant[:5].ljust(5, b"\0"), ALL_TENANTS] + [ALL_EXPIRING] * (expires_s < inf)


def name_of_node(name: str) -> bytes:
    """From its name in the map, or its address in a fixed list."""
    return digest("node", name)[:NAME_BYTES]


def alias_of(node: bytes, token: bytes) -> bytes:
    return node[:STEM_BYTES] + token[: NAME_BYTES - STEM_BYTES]


def names_of(blocks: Iterable[bytes]) -> list[bytes]:
    return [block[-NAME_BYTES:] for block in blocks]


def with_names(blocks: Iterable[bytes], names: Iterable[bytes]) -> list[bytes]:
    wanted = set(names)
    return [block for block in blocks if block[-NAME_BYTES:] in wanted]


def _packed(time_s: float) -> bytes:
    return min(max(int(time_s * 1000), 0), (1 << 48) - 1).to_bytes(6, "little")


def _seconds(packed: bytes) -> float:
    return int.from_bytes(packed, "little") / 1000


def _marked(entry: bytes, mark: bytes) -> bytes:
    return entry[:_MARK_AT] + mark + entry[_MARK_AT + len(mark) :]


class Debts:
    """Those of one log."""

    def __init__(self) -> None:
        self.count = 0  # of those that name a block
        self._by_until: dict[int, list[bytes]] = {}
        self._by_account = Counter[bytes]()
        self._blankets: dict[bytes, dict[bytes, Blanket]] = {}  # by account, and then by receipt
        self._receipts: set[bytes] = set()

    def add(self, entry: bytes, until_s: int) -> None:
        self._by_until.setdefault(until_s, []).append(entry)
        if names_a_block(entry):
            self.count += 1
            self._by_account[account_in(entry)] += 1
        elif is_blanket(entry):
            self._blankets.setdefault(account_in(entry), {})[receipt_for(entry)] = Blanket.of(entry)
        else:
            self._receipts.add(entry)

    @property
    def are_at_limit(self) -> bool:
        """So many that no tenant has room, not even its assured one."""
        return self.count >= 2 * MOST_DEBTS

    def any_before(self, horizon_s: int) -> bool:
        return min(self._by_until, default=horizon_s) < horizon_s

    def before(self, horizon_s: int) -> list[bytes]:
        """Those that would leave the log for that horizon."""
        return [e for until_s, own in self._by_until.items() if until_s < horizon_s for e in own]

    def follow_horizon(self, horizon_s: int) -> None:
        gone = self.before(horizon_s)
        self._by_account -= Counter(map(account_in, filter(names_a_block, gone)))
        self.count = self._by_account.total()
        self._receipts.difference_update(gone)
        for entry in filter(is_blanket, gone):
            del self._blankets[account := account_in(entry)][receipt_for(entry)]
            if not self._blankets[account]:
                del self._blankets[account]
        self._by_until = {s: own for s, own in self._by_until.items() if s >= horizon_s}

    def open_blankets(self, tenant: bytes) -> dict[bytes, Blanket]:
        """Those that have no receipt, by their entries."""
        return {
            _marked(receipt, _BLANKET): blanket
            for account in accounts_of(tenant)
            for receipt, blanket in self._blankets.get(account, {}).items()
            if receipt not in self._receipts
        }

    def entries_for(
        self,
        tenant: bytes,
        debts: Sequence[Debt],
        nodes: Sequence[bytes],
        until_s: int,
        is_for_census: bool = False,
        life_s: float = inf,
        aliases: Iterable[bytes] = (),
    ) -> list[bytes]:
        """Those that the log needs if these nodes are to pay, old or new. Empty if it is full.
        Give the call's `life_s` if they spare writes by a blanket's."""
        called_s, time_s = min([d.called_s for d in debts]), min([d.expires_s for d in debts])
        account, unpaid = accounts_of(tenant)[0], self.open_blankets(tenant)
        called_s = max(called_s, time_s - life_s)
        found = {
            each.node: entry
            for entry, each in unpaid.items()
            if each.expires_s <= time_s and each.life_s <= life_s + ROUNDING_S
        }
        by_stem = {alias[:STEM_BYTES]: alias for alias in aliases}
        names = {n: n if n in found else by_stem.get(n[:STEM_BYTES], n) for n in nodes}
        if uncovered := [node for node in nodes if names[node] not in found]:
            is_long = is_for_census and self.count >= MOST_DEBTS_IN_CENSUS
            if self._has_room(account, len(debts)) and not is_long:
                return [debt.entry(tenant, until_s) for debt in debts]
            if (count := sum(map(len, self._blankets.values()))) >= 2 * MOST_BLANKETS:
                return []
            account = account if count < MOST_BLANKETS else ALL_TENANTS
            by_node = Counter(each.node for each in unpaid.values())
            for node in uncovered:
                name = names[node] = names[node] if count < MOST_ALIASED else node
                expires_s = time_s if by_node[name] < MOST_OPEN else 0
                if name != node and by_node[name] >= MOST_EXACT:
                    expires_s = min(expires_s, (called_s + time_s) / 2)
                found[name] = Blanket(account, name, called_s, expires_s).entry(until_s)
        return [found[name] for name in names.values()]

    def _has_room(self, account: bytes, more: int) -> bool:
        """A tenant may have as many as it leaves for the others. Each absence that has ended in a
        blanket gives it some more, or the next node that is slow for a moment would need one."""
        blankets = self._blankets.get(account, {}).values()
        absences = {(b.node[:STEM_BYTES], int(b.life_s).bit_length()) for b in blankets}
        own, total = self._by_account[account], self.count + more
        is_assured = own < ASSURED_DEBTS and total <= 2 * MOST_DEBTS
        return is_assured or own + more <= MOST_DEBTS * (2 - 0.5 ** len(absences)) - total
