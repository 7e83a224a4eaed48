"""What a fixed list takes over from the one that it succeeds. Pure: no I/O and no clock.

The nodes that stay go on obeying the old list's log. Unless the new ones do too, they give a
tenant's writes an era that the others take for erased, and keep no quota. A new list has no block
yet, so an erasure costs it nothing.
"""

from kvpact.protocol.revocations import MAX_ERA, NO_QUOTA, Log, erasure, quota


def inherited(in_force: Log, old: Log, new: Log, old_nodes: int, new_nodes: int) -> list[bytes]:
    """Every node that stays makes the same entries."""
    entries = [erasure(tenant, era) for tenant, era in in_force.eras.items()]
    for tenant, (version, size_bytes) in old.quotas.items():
        if tenant not in new.quotas and in_force.quotas[tenant].version == version < MAX_ERA:
            part_bytes = NO_QUOTA if size_bytes == NO_QUOTA else size_bytes * old_nodes // new_nodes
            entries.append(quota(tenant, version + 1, min(part_bytes, NO_QUOTA)))
    return entries
