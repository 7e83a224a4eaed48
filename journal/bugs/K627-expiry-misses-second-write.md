# K627: An earlier expiry misses a chat's write at another place

State: Fixed

Found by an independent check of clients' records under faults. Two replicas had stored one chat at two places. After a `hit` with
`expire_s=1`, the other write kept its day.

**Cause.** The time went to the offload's own ids, and an id includes the place.

**Fix.** Every node now looks for the blocks by name. See [the design](../unseen-writes.md). This ends the caveat X2.

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Three checks** demanded that such a hit succeed while a node is away. That demand was wrong: `tests/simulated/test_unconfirmed_expiries.py` shows the late hit that meeting it gives.
They now let only a hit with an expiry fail, and only as `node_unhealthy`.

**Cost.** A tenant with several values of `expire_s` pays one request to every node for each call that gives less than its longest. Its hits fail while any node is away. Not timed.
