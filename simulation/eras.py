"""How the operator numbers an erasure."""

from kvpact.keys.identity import tenant_id
from kvpact.protocol.revocations import erasure
from simulation.network import FIRST_DATE_S


def next_erasure(clock, tenant, nodes):
    """As `kvpact erase` does: by the date, and after every era that these shipped nodes know."""
    tenant = tenant_id(tenant)
    known = max(max(node.index.published.revoked.live_eras(tenant)) for node in nodes)
    return erasure(tenant, max(int(FIRST_DATE_S + clock.now), known + 1))
