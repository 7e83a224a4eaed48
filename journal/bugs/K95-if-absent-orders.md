# K95: Labelled `if_absent` offloads stall if ranks order them differently

**Found by** an independent test of the core, under load with no fault.

**How it showed.** Four offloads with a common prefix, made in another order on each rank, took 1.6 s, and some failed.

**Cause.** Each rank held an offload back behind its own earlier ones of the same keys, while the node held those
behind the first to claim the keys. Together the waits formed a cycle.

**Fix.** Calls with names go in the order in which the leader pairs them, which is the same on all ranks. If all ranks
made them in one order, it is that order.

**Test.** `tests/simulated/test_healthy_if_absent.py`.

**Cost.** None where ranks agree on the order.

**Still open.** A call with an id keeps its place among the named ones. So the stall remains if ranks make an `if_absent`
offload with an id and a labelled one of the same keys in opposite orders.
