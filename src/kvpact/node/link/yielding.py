"""Which jobs on a link wait for all others. Pure: no I/O and no clock.

They are those of a tenant that floods the link, once it has had what it is owed (see
`health/floods.py`). Such a job *yields*: it gets only the turns that no other job wants, and half
of the window. So it adds little to their waits, and under overload it is the one that is shed.

The link that a flood overloads is not overloaded for the others. Their demand has a gauge of its
own, so their bursts queue as they would without the flood.
"""

from kvpact.health.floods import Floods
from kvpact.node.link.gauges import Demand
from kvpact.protocol.messages import Job

JOBS_A_REVIEW = 16
LEAST_OWED_SHARE = 0.05  # or it could store and reload nothing while the others fill the link


class Yielding:
    def __init__(self) -> None:
        self._offered, self._let_ahead = Floods(JOBS_A_REVIEW), Floods(JOBS_A_REVIEW)
        self.others: Demand | None = None  # of all that do not flood, once a job has named a tenant
        self.has_new_flood = False  # for the caller to clear

    def floods(self, tenant: bytes) -> bool:
        return self._offered.has_others and tenant in self._offered.flooding

    def spares(self, tenant: bytes) -> bool:
        """Whether another tenant floods the link, which would have no overload without that."""
        if not self.others or self.others.overloaded or not self._offered.has_others:
            return False
        return bool(self._offered.flooding) and tenant not in self._offered.flooding

    def yields(self, tenant: bytes) -> bool:
        if not self.floods(tenant):
            return False
        return self._let_ahead.share_of(tenant) > max(self._offered.owed_share, LEAST_OWED_SHARE)

    def count(self, job: Job, is_ahead: bool) -> None:
        """A job that neither yields nor is shed `is_ahead`."""
        if job.tenant or self.others:
            self.others = self.others or Demand()
            known = self._offered.flooding
            self._offered.count(job.tenant, job.size_bytes)
            self._note_floods(known, self.others)
            if job.tenant not in self._offered.flooding:
                self.others.offered(job.size_bytes, job.tenant)
            if is_ahead:
                self._let_ahead.count(job.tenant, job.size_bytes)

    def overload_began(self) -> None:
        """Before any job is shed for it, see who has caused it. A slow link has so few jobs that
        those from before would hide a new flood for seconds."""
        if self.others and not self._offered.flooding and (offered := self.others.by_tenant):
            self._offered.begin_anew(offered)
            self._note_floods(set(), self.others)

    def _note_floods(self, known: set[bytes], others: Demand) -> None:
        for tenant in self._offered.flooding - known:
            self.has_new_flood = True
            others.leave_out(tenant)
