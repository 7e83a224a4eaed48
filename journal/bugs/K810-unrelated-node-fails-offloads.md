# K810: An unrelated node fails offloads that shorten nothing

State: Fixed

Found by an independent test of the fix of K627. With one node away, offloads that repeated their `expire_s` failed, and so did new blocks
with a short deadline.

**Cause.** Every hit of a tenant with several lives needed all nodes, and the round did not look at the deadline.

**Fix.** Only a hit that some node has shortened needs all. The round takes at most half the time that is left.

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Cost.** Other hits rest on a debt, as new blocks do. A block that was first stored with a later time needs all nodes at each repeat too,
since its node cannot tell whether an earlier try was confirmed.
