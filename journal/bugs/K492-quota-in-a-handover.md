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

## A mix of one and two copies

Seed 82 of `mixed` ended with 104 KiB of a quota of 96. Each node went by its own mix. One with few second copies was full of single blocks, and one with many was full of pairs.
No node can see that alone: each would look the same if the tenant had only that one sort.

**Fix.** A node with few second copies tells its partners how far it is over its part for pairs, in the question that it asks them each second anyway. The nodes with many lower their parts by that much between them (`node/copy/borrowing.py`).
Seed 82 passes.

At first blocks on drives counted too. An independent test showed that expired ones then cost live second copies, up to 47 of 264 chains once a rack was lost. So only memory counts.

**Test.** tests/simulated/test_parts_of_quotas.py. The excess that lasts until the nodes have told each other is expected to fail.

**Cost.** One appended field in `AskOwed`, which 0.10 passes over.

**What remains.** A mix that is only on drives can stay over the quota. A node tells eight partners a second, of at most 256 tenants, and says nothing while it has blocks to give. In etcd its partners are only the nodes with which it shares pairs.
A node whose takers refuse its blocks keeps its former, larger part. Ending that move would be unsafe: a draining node's part would fall to nothing, and evict blocks that could still move.
