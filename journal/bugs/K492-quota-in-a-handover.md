# K492: After lost racks returned, a tenant was far over its quota

**Found by** the independent check's `over_quota`: by up to half, for half a minute.

**Cause.** A node's part of a quota follows its share of the store. The returned nodes had theirs at once. The others kept their larger parts until their whole handover had ended, so as not to evict
what they were about to give. The parts added up to as much as twice the quota, and the tenant filled the room that each handed block left.

| Option | Why not |
|---|---|
| The giver's part falls at once | If a store doubles, a tenant at 80% of its quota loses three blocks in eight |
| The taker's part rises only at the end | It would evict what it is given |
| Count each tenant's blocks that are still to go | Exact only after scans of memory, drives and second copies, and the taker's new blocks still come on top |
| **The giver's part falls as the takers come to use the room** | Chosen |

It falls by each byte that the node hands over from memory. And for each byte that it stores, it falls by what the takers store meanwhile, going by their shares. So it evicts just when the tenant as a whole is at its quota.
That estimate is capped at two bytes for one, or a few late writes would empty a node that is nearly drained.

**Result.** In two runs of `python -m audit.terms etcd disks --nodes 8 --racks 4 --steps lose_two --seconds 60`, seeds 41 and 42, the parts added up to the quota at all four looks, and memory was under it.
The same runs were not made without the change.

**What remains.** The takers' use is an estimate. And drives are brought back to a quota only once a second, which probably explains the 35% that was seen on a fixed list, where parts never change. One of the four looks had 24% on drives, on overloaded cores.

**Test.** `tests/tenants/test_quotas_in_handovers.py`.

## Seed 82 of `mixed`

One node has two copies that belong on another, which refuses them: retained blocks fill its part of the quota. A node with anything left to give counts as moving, and so keeps its former, larger part.
The tenant then has 104 KiB of a quota of 96 when the run ends.

Not fixed. Ending the move once every taker has refused would be unsafe: one refused batch marks a taker so, and a draining node's part would then fall to nothing and evict blocks that could still move.
Left to try: lowering the part to the new one plus the bytes that are still to go.

With a mix of one and two copies, a node sees only its own mix. The parts can add up exactly only if nodes tell each other theirs. That has not been built.
