# K808: An expiry misses a node that was away throughout the census

State: Fixed

Found by an independent test of the fix of K627. After 8,192 blocks, a tenant whose longer writes were all on that node was not reached.

**Cause.** That fix deleted the executor's own debts.

**Fix.** As for [K807](K807-old-node-is-owed-nothing.md). What is left belongs to [K541](K541-a-second-write-is-not-shortened.md).

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Cost.** None.
