"""That a quota holds, once a run has come to rest. The blocks are counted here, one by one, so a
node that keeps its accounts wrongly is caught too."""

from kvpact.keys.identity import tenant_id


def check_quotas(world):
    """In memory, and again on drives. Only blocks that were retained before may be over it."""
    history = world.history
    for name, (_, blocks) in history.quotas.items():
        tenant, quota_bytes = tenant_id(name), blocks * world.setup.block_bytes
        for node in world.nodes:
            if not node.knows_quota(tenant) and any(node.name in f.hosts for f in history.faults):
                continue  # it has lost its log, and so has every rank (K6)
            for tier, held in node.holdings(tenant).items():
                held_bytes = sum(size for size, _ in held)
                is_kept = held_bytes <= quota_bytes or all(is_retained for _, is_retained in held)
                detail = f"{name} has {held_bytes} bytes of {quota_bytes} in {node.name}'s {tier}"
                world.checks.require(is_kept, "quota", detail)
                history.counts[f"quotas judged in {tier}"] += bool(held)
