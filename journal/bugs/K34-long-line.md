# K34: Healthy `if_absent` offloads failed as `rival_write` after 1.6 s in line

**Found by** the project's own notes, and shown on real processes by an independent test of the core.

**How it showed.** Sixteen replicas each share one key with the one before, and the node is 60 ms away each way. The last
ones failed.

**Cause.** An offload has one verdict, which waits for the verdict of each rival that it met. So a chain of waiters takes a round
trip for each member, and patience ends at a fixed age. More patience gives late completions after a fault ([deadline](../deadline.md)).

**Fix** (`store/claims.py`). The chain is kept short. An offload that would be the fifth *stands by*: it takes no block on that node,
so nobody waits for it. That alone would send ever longer prefixes of one chain one after another. So when there is room again, the
largest of those that stand by lines up first.

**Test.** `tests/simulated/test_healthy_if_absent.py` has four shapes of line, with 16 and 32 replicas. All eight failed, and now the
longest wait is 1.02 s. Twelve seeds draw other shapes, and check that each key is stored once. The finder's script passes. With the
limit set to two, so that it acts often, 300 seeds of the simulation passed.

**Cost.** An offload that stands by sends its slices later. A node sees only its own part of a chain, so one that runs through
many nodes in the order of their addresses can still be long.
