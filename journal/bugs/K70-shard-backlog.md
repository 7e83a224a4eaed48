# K70: With `shard=`, executors hoard verdicts for a sick node

**Found by** an independent test of the core.

**How it showed.** During a node's pause of 25 s, an executor grew by 163 MiB. The node then got 31 times its
usual messages in one second.

**Cause.** With `shard=`, every rank counted every node of an offload as owed the verdict, sick ones too, and kept
the whole task for that.

**Fix.** A sender owes only the nodes that it sent to. Its twins must still be able to abort for it, so they owe
all the offload's nodes but those that the replica has taken for sick since before the call. The leader sends its
view before it ends the roll call, so the sender left those out too. Only the tag and the verdict are kept.

**Test.** `tests/simulated/test_verdict_delivery.py`.

**Cost.** None. A node that returns still gets the verdicts of the offloads that were open before it was found
sick, which is 0.8 s' worth.
