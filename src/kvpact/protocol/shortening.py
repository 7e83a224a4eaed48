"""The messages by which a replica of release 0.11 gives stored blocks an earlier expiry.

Only nodes speak them now: see `node/serve/old_replicas.py`. Fields that they do not need are left
out, where those come last.
"""

from typing import Annotated

from msgspec import Meta

from kvpact.protocol.messages import Age, Blocks, Tagged
from kvpact.protocol.terms import Tenant

_Date = Annotated[float, Meta(ge=-2e12, le=2e12)]  # Unix time, by the node's clock


class Expire(Tagged, tag=100):
    """A call has given these blocks an expiry. It is for the writes that began before the call, at
    any place. The answer is `Expired`."""

    id: int
    blocks: Blocks
    tenant: Tenant
    expire_s: Age  # from the call on
    age_s: Age  # of the call
    date_s: _Date
    is_repeated: bool = False
    owed_to: tuple[bytes, ...] = ()  # absent nodes, for which this one is to enter the names
    # How far their clocks are ahead of its own.
    leads_s: Annotated[tuple[_Date, ...], Meta(min_length=1, max_length=4)] = (0.0,)


class Expired(Tagged, tag=101):
    id: int
    codes: bytes  # for each block HIT once its time is saved, or ABSENT if no write needs one
    date_s: _Date


class Shorten(Tagged, tag=79):
    """It repeats an `Expire`, for nodes of release 0.10. An `Answer` with no code ends it."""

    id: int


class Itemize(Tagged, tag=102):
    """It names the blocks that a blanket stood for. An `Answer` with no code ends it."""

    id: int
