"""The messages by which an executor takes a call's `expire_s` to every node."""

from typing import Annotated

from msgspec import Meta

from kvpact.protocol.debts import NAME_BYTES
from kvpact.protocol.messages import Age, Blocks, Tagged
from kvpact.protocol.terms import Tenant

_Date = Annotated[float, Meta(ge=-2e12, le=2e12)]  # Unix time, by the node's clock
_Name = Annotated[bytes, Meta(min_length=NAME_BYTES, max_length=NAME_BYTES)]
MOST_LEADS = 4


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


class Expired(Tagged, tag=101):
    id: int
    # For each block HIT once its time is saved, or ABSENT if no write here needs one. Empty if the
    # node must be asked again, by this date.
    codes: bytes
    date_s: _Date
    is_counted: bool = False  # its census is over, and it has announced the result
