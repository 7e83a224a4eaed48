# K810: An unrelated node fails offloads that shorten nothing

State: Fixed

**How it ended.** [A write's expiry never changes](../fixed-expiries.md), so a call asks only the nodes of its own blocks. The test is in `tests/retention/test_fixed_expiries.py`.

The rest of this page is about release 0.11.

Found by an independent test of the fix of K627. With one node away, offloads that repeated their `expire_s` failed, and so did new blocks
with a short deadline.

**Cause.** Every hit of a tenant with several lives needed all nodes, and the round did not look at the deadline.

**Fix.** The round takes at most half the time that is left, so new blocks are stored. Repeats still fail: confirming them was tried, and gave a
[wrong answer](K834-hit-without-a-cut-off-node.md). An executor cannot tell whether the absent node has a longer write of the block.

**Test.** `tests/simulated/test_unheard_nodes.py`. For the repeats: `tests/known_bugs/test_expiries.py`, expected to fail.

**Cost.** While a node is away, no hit is confirmed whose `expire_s` is below its tenant's longest.

Argument: In one run the absent node has no write of the block. In the other it is cut off with a replica that has just stored the block there for the tenant's longest life, and reads it after the shorter one.
The executor hears nothing from that node in either. `hit` is right in the first and false in the second, so it refuses.

**What failed.** A life never leaves the log, so this also hits a tenant whose longer writes have all expired long ago. In the simulation that life was made to lapse. A replica behind a partition then used it again,
the other's repeat ended as `hit`, and the longer write was served after that time. So a lapse would make [K938](K938-new-life-behind-a-partition.md) possible each time, and not just once for each life.
`tests/simulated/test_unconfirmed_expiries.py` keeps that run.
