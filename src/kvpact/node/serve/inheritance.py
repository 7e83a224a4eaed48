"""What a fixed list takes over from the one that it succeeds. Pure: no I/O and no clock.

The nodes that stay go on obeying the old list's log. Unless the new ones do too, they give a
tenant's writes an era that the others take for erased, and keep no quota. They are given only the
era, and not the erasure, which would take the blocks that they have stored meanwhile.
"""

from kvpact.protocol.revocations import MAX_ERA, NO_QUOTA, Log, new_era, quota


def inherited(in_force: Log, old: Log, new: Log, old_nodes: int, new_nodes: int) -> list[bytes]:
    """Every node that stays makes the same entries."""
    entries = [new_era(tenant, max(in_force.live_eras(tenant))) for tenant in in_force.eras]
    for tenant, (version, size_bytes) in old.quotas.items():
        if tenant not in new.quotas and in_force.quotas[tenant].version == version < MAX_ERA:
            part_bytes = NO_QUOTA if size_bytes == NO_QUOTA else size_bytes * old_nodes // new_nodes
            entries.append(quota(tenant, version + 1, min(part_bytes, NO_QUOTA)))
    return entries
