"""Which tenants flood something that all share, such as a node's memory or its link. Pure: no I/O
and no clock.

A tenant *floods* if it has over a quarter of the recent traffic, and clearly more than the next
busiest or than all others together. It may then use what they have no need of, but is *owed* only a
part:

| The others have | It is owed                                                              |
|-----------------|-------------------------------------------------------------------------|
| 30% or more     | what it would get if it were no busier than the busiest of them         |
| 5% to 30%       | nothing                                                                 |
| under 5%        | half, or a tenant that has left would keep the only remaining one out   |

Calls without a tenant count as one more tenant, which never floods. journal/tenant-fairness.md has
the trials.
"""

from collections.abc import Mapping
from heapq import nlargest
from operator import itemgetter

# The first of each pair begins a state, and the second keeps it. One node sees too few requests for
# steady shares, and the others would lose their blocks in every lull.
LEAST_SHARES = 0.25, 0.2
LEAST_LEADS = 2.5, 2.0  # over the next busiest
MOST_FLOODING = 4  # which those shares allow
SURE_SHARES = 0.7, 0.55  # with more a tenant floods whatever its lead, and is owed nothing
QUIET_SHARE = 0.05
DECAY = 7 / 8  # at each review
FORGOTTEN_SHARE = 1 / 1024  # a tenant with less counts only in the total
MOST_COUNTED = 4096  # tenants


class Floods:
    def __init__(self, period: float) -> None:
        """It reviews the tenants whenever `count` has been given so many steps."""
        self.flooding: set[bytes] = set()
        self.flooding_share = 0.0  # of the traffic, that they have together
        self.owed_share = 0.0  # to each of them
        self.is_contested = False  # some flood, and the others are not quiet
        self._sure = b""  # the tenant that has such a share
        self._period = self._steps_left = period
        self._amounts: dict[bytes, float] = {}
        self._total = 0.0

    def count(self, tenant: bytes, amount: float, steps: float = 1) -> None:
        self._amounts[tenant] = self._amounts.get(tenant, 0) + amount
        self._total += amount
        self._steps_left -= steps
        if self._steps_left <= 0 or len(self._amounts) >= MOST_COUNTED:
            self._review()
            least = self._total * FORGOTTEN_SHARE
            self._amounts = {t: a * DECAY for t, a in self._amounts.items() if a >= least}
            self._total, self._steps_left = self._total * DECAY, self._period

    def begin_anew(self, amounts: Mapping[bytes, float]) -> None:
        """Forget all traffic but this, and review the tenants."""
        self._amounts, self._total = dict(amounts), sum(amounts.values())
        self._review()

    @property
    def has_others(self) -> bool:
        """Whether those that do not flood have lately had any traffic to speak of."""
        return self.flooding_share < 1 - FORGOTTEN_SHARE

    def share_of(self, tenant: bytes) -> float:
        return self._amounts.get(tenant, 0) / (self._total or 1)

    def _review(self) -> None:
        busiest = [t for t, _ in nlargest(MOST_FLOODING + 1, self._amounts.items(), itemgetter(1))]
        shares, count = [*map(self.share_of, busiest), 0.0], 0
        self._sure = busiest[0] if shares[0] > SURE_SHARES[busiest[0] == self._sure] else b""
        for at, tenant in enumerate(busiest):
            floods = tenant in self.flooding
            if not tenant or shares[at] <= LEAST_SHARES[floods]:
                break
            if self._sure or shares[at] > LEAST_LEADS[floods] * shares[at + 1]:
                count = at + 1
                if sum(shares[:count]) > min(SURE_SHARES):
                    break
        self.flooding, own = set(busiest[:count]), sum(shares[:count])
        self.flooding_share = own
        self.is_contested = count > 0 and 1 - own >= QUIET_SHARE
        if self.is_contested:
            level = shares[count] / (1 - own + count * shares[count])
            self.owed_share = 0 if self._sure else level
        else:
            self.owed_share = 0.5 / max(count, 1)
