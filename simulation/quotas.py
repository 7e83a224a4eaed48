"""That a quota holds, once a run has come to rest. The blocks are counted here, one by one, so a
node that keeps its accounts wrongly is caught too."""

from collections import Counter

from kvpact.keys.identity import tenant_id
from kvpact.keys.seconds import listed, one_a_rack


def _weight_of_pairs(world, node):
    """How many times the mean number of copies the node is to keep."""
    nodes = list(racks := {each.address: each.rack for each in world.nodes})
    keepers = [
        n for key in range(len(nodes)) for n in list(one_a_rack(listed(nodes, key), racks))[:2]
    ]
    return len(nodes) * keepers.count(node.address) / len(keepers)


def check_quotas(world):
    """In memory, and again on drives. Only blocks that were retained before may be over it.

    Nodes have equal parts. One that keeps twice its share of pairs counts those by half."""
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
                weight = _weight_of_pairs(world, node)
                counted = sum(size / weight if pair else size for size, _, pair in held)
                is_kept = counted <= part_bytes + 1 or all(each for _, each, _ in held)
                detail = f"{name} has {held_bytes} bytes of {part_bytes} in {node.name}'s {tier}"
                world.checks.require(is_kept, "quota", detail)
                history.counts[f"quotas judged in {tier}"] += bool(held)
                over_bytes[tier] += held_bytes - part_bytes
        for tier, size in over_bytes.items():
            world.checks.require(size <= 0, "quota", f"{name} is {size} bytes over it in {tier}")
