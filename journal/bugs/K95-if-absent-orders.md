# K95: Labelled `if_absent` offloads stall if ranks order them differently

**Found by** an independent test of the core, under load with no fault.

**How it showed.** Four offloads with a common prefix, made in another order on each rank, took 1.6 s, and some failed.

**Cause.** Each rank held an offload back behind its own earlier ones of the same keys, while the node held those
behind the first to claim the keys. Together the waits formed a cycle.

**Fix.** Calls with names go in the order in which the leader pairs them, which is the same on all ranks. If all ranks
made them in one order, it is that order.

**Test.** `tests/simulated/test_healthy_if_absent.py`.

**Cost.** None where ranks agree on the order.

**Calls with ids among them.** These kept their place among the named ones, so the stall remained if ranks made the two kinds in opposite
orders. Each offer now says which id its rank had last used, and the named call goes after the highest. A rank that has yet to make that
call waits for it, since it may share a key. Without that wait, 39 of 300 seeded orders still stalled; with it, none.
The cost is a field in two messages of protocol 6. And if a rank skips an offload with an id, its next named one of plain keys starts up to 1 s late.

## How it ended

No offload replaces another any more, so ranks keep no order among them. See [exact keys](../exact-keys.md#the-order-of-offloads).
