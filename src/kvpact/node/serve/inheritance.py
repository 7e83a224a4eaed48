"""What a fixed list takes over from the one that it succeeds. Pure: no I/O and no clock.

The nodes that stay go on obeying the old list's log. Unless the new ones do too, they give a
tenant's writes an era that the others take for erased, and keep no quota. They are given only the
era, and not the erasure, which would take the blocks that they have stored meanwhile.
"""

from kvpact.protocol.revocations import EVERY_TENANT, Log, new_era, quota

MOST_ERAS = 64  # with an entry each. One entry for all tenants stands for the earlier ones


def inherited(in_force: Log, own: Log, succeeded: list[Log]) -> list[bytes]:
    """They change nothing on a node of the old list, since the new one may be only a slip. Eras
    erase nothing, so every list gets them, whether or not it succeeds another."""
    latest = [(max(in_force.live_eras(tenant)), tenant) for tenant in in_force.eras]
    eras = sorted(each for each in latest if each[0] > max(own.live_eras(each[1])))
    if len(eras) > MOST_ERAS:
        eras[:-MOST_ERAS] = [(eras[-MOST_ERAS - 1][0], EVERY_TENANT)]
    return [
        *(new_era(tenant, era) for era, tenant in eras),
        *(quota(tenant, *given) for old in succeeded for tenant, given in old.quotas.items()),
    ]
