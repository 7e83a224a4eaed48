"""What a fixed list takes over from the one that it succeeds. Pure: no I/O and no clock.

The nodes that stay go on obeying the old list's log. Unless the new ones do too, they give a
tenant's writes an era that the others take for erased, and keep no quota. They are given only the
era, and not the erasure, which would take the blocks that they have stored meanwhile.
"""

from kvpact.protocol.revocations import Log, new_era, quota


def inherited(in_force: Log, own: Log, succeeded: list[Log]) -> list[bytes]:
    """They change nothing on a node of the old list, since the new one may be only a slip. Eras
    erase nothing, so every list gets them, whether or not it succeeds another."""
    eras = {tenant: max(in_force.live_eras(tenant)) for tenant in in_force.eras}
    return [
        *(new_era(tenant, era) for tenant, era in eras.items() if era > max(own.live_eras(tenant))),
        *(quota(tenant, *given) for old in succeeded for tenant, given in old.quotas.items()),
    ]
