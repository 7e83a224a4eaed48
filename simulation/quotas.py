"""That a quota holds, once a run has come to rest. The blocks are counted here, one by one, so a
node that keeps its accounts wrongly is caught too."""

from collections import Counter

from kvpact.keys.identity import tenant_id


def check_quotas(world):
    """In memory, and again on drives. Only blocks that were retained before may be over it.

    Nodes have equal parts, but second copies need not be spread equally. A node that has some may
    therefore be over its part, but only by those, and as far as the others are under theirs."""
    history = world.history
    for name, (_, blocks) in history.quotas.items():
        tenant, part_bytes = tenant_id(name), blocks * world.setup.block_bytes
        over_bytes = Counter()
        for node in world.nodes:
            if not node.knows_quota(tenant) and any(node.name in f.hosts for f in history.faults):
                continue  # it has lost its log, and so has every rank (K6)
            for tier, held in node.holdings(tenant).items():
                held_bytes = sum(size for size, _, _ in held)
                if all(is_retained for _, is_retained, _ in held):
                    held_bytes = min(held_bytes, part_bytes)
                is_kept = held_bytes <= part_bytes + sum(size for size, _, pair in held if pair)
                detail = f"{name} has {held_bytes} bytes of {part_bytes} in {node.name}'s {tier}"
                world.checks.require(is_kept, "quota", detail)
                history.counts[f"quotas judged in {tier}"] += bool(held)
                over_bytes[tier] += held_bytes - part_bytes
        for tier, size in over_bytes.items():
            world.checks.require(size <= 0, "quota", f"{name} is {size} bytes over it in {tier}")
