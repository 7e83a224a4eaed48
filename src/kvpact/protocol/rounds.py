"""The messages by which an executor takes a call's `expire_s` to every node."""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta

from kvpact.protocol.debts import NAME_BYTES, Debt
from kvpact.protocol.messages import MAX_BATCH_BLOCKS, Age, Blocks, Plain, Tagged
from kvpact.protocol.terms import Tenant

_Date = Annotated[float, Meta(ge=-2e12, le=2e12)]  # Unix time, by the node's clock
_Name = Annotated[bytes, Meta(min_length=NAME_BYTES, max_length=NAME_BYTES)]
MOST_LEADS, MOST_ITEMS = 4, 256


class Expire(Tagged, tag=100):
    """A call has given these blocks an expiry. It holds for the writes that began before the call,
    at any place. The answer is `Expired`. From NAMES_LEVEL on."""

    id: int
    blocks: Blocks
    tenant: Tenant
    expire_s: Age  # from the call on
    age_s: Age  # of the call
    date_s: _Date  # that had passed when it began
    is_repeated: bool = False  # so that date is fresh
    owed_to: tuple[_Name, ...] = ()  # other nodes, for which this one is to enter debts
    # How far their clocks are ahead of its own.
    leads_s: Annotated[tuple[_Date, ...], Meta(min_length=1, max_length=MOST_LEADS)] = (0.0,)
    aliases: tuple[_Name, ...] = ()  # of those nodes, should the log have no room


class Expired(Tagged, tag=101):
    id: int
    # For each block HIT once its time is saved, or ABSENT if no write here needs one. Empty if the
    # node must be asked again, by this date.
    codes: bytes
    date_s: _Date
    is_counted: bool = False  # its census is over, and it has announced the result
    billed: tuple[_Name, ...] = ()  # the aliases whose blankets stand for the call
    times_s: tuple[tuple[_Date, _Date], ...] = ()  # for each `Item` that their bills need


class Item(Plain):
    """The debts of one call."""

    called_s: _Date
    expires_s: _Date
    names: Annotated[bytes, Meta(max_length=MAX_BATCH_BLOCKS * NAME_BYTES)]  # end to end

    @property
    def cost_bytes(self) -> int:
        """In memory."""
        return 150 + len(self.names)

    def split(self) -> tuple[Debt, list[bytes]]:
        """A debt with no name, and the names."""
        starts = range(0, len(self.names) - NAME_BYTES + 1, NAME_BYTES)
        names = [self.names[at : at + NAME_BYTES] for at in starts]
        return Debt(b"", self.called_s, self.expires_s), names


def items_of(debts: Iterable[Debt]) -> list[Item]:
    names: dict[tuple[float, float], list[bytes]] = {}
    for debt in debts:
        names.setdefault(debt[1:], []).append(debt.name)
    return [Item(*times_s, b"".join(own)) for times_s, own in names.items()]


class Itemize(Tagged, tag=102):
    """A part of the bill for that alias. All parts come on one link. The `Answer` has a code if
    they must be sent again."""

    id: int
    alias: _Name
    items: Annotated[list[Item], Meta(max_length=MOST_ITEMS)]
    is_first: bool
    is_last: bool
