"""For how long, and how often, a write is kept. Pure: no I/O and no clock.

Its retention and its pair can be *amended*, each in one direction only. So amendments merge in any
order and any number of times. Its expiry never changes.
"""

from math import inf
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from kvpact.protocol import codes

RETAINED_HIT = codes.STORED
"""In the answer to an amendment: the code of a hit that is retained for as long as was asked."""

# A write ends this much earlier than was asked. Calls that count down to one deadline then find
# that it ends in time, though each takes another while to reach the node.
LEAD_SHARE, MOST_LEAD_S = 0.005, 10.0

_MOST_S = 1e12
_Seconds = Annotated[float, Meta(ge=0, le=_MOST_S)]


def with_lead(expire_s: float) -> float:
    return expire_s - min(LEAD_SHARE * expire_s, MOST_LEAD_S)


class Keeping(NamedTuple):
    """As a node has them. All times but the date are on its timer."""

    expires_s: float = inf  # the write is never served after this
    retained_s: float = 0.0  # and not evicted before this
    pair: int = 0  # as in `Terms`
    date_s: float = inf  # the store's date at which it ends

    def amended(self, other: "Keeping") -> "Keeping":
        retained_s = max(self.retained_s, min(other.retained_s, self.expires_s))
        return Keeping(self.expires_s, retained_s, self.pair or other.pair, self.date_s)

    def to_wire(self, clock_s: float) -> "Amendment":
        retain_s = max(self.retained_s - clock_s, 0.0)
        if self.expires_s == inf:
            return Amendment(retain_s, pair=self.pair)
        expire_s, date_s = max(self.expires_s - clock_s, 0.0), min(max(self.date_s, 0.0), _MOST_S)
        return Amendment(retain_s, expire_s, self.pair, date_s, is_dated=self.date_s < inf)


class Amendment(Struct, array_like=True, frozen=True, gc=False):
    """As they travel. Times count from the message's arrival."""

    retain_s: _Seconds = 0.0
    expire_s: _Seconds | None = None
    pair: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    # A node also gives the date of the expiry, so that a message that is held up adds no time.
    expires_s: _Seconds | None = None
    age_s: _Seconds = 0.0  # of the call
    is_readers: bool = False  # so no write in doubt is the call's own
    is_dated: bool = False  # without this, `expires_s` is passed over

    def on_arrival(self, clock_s: float) -> Keeping:
        expires_s = inf if self.expire_s is None else clock_s + self.expire_s
        date_s = self.expires_s if self.is_dated and self.expires_s is not None else inf
        return Keeping(expires_s, self.retain_s and clock_s + self.retain_s, self.pair, date_s)
