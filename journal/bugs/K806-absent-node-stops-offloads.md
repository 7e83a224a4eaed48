# K806: One absent node stops a tenant's expiring offloads

State: Fixed

Found by an independent test of the fix of K627. After 65,500 blocks, all failed as `store_full`. A node that came back empty did the same.

**Cause.** That fix refused a block whose debt had no room, and counted a replaced node as absent.

**Fix.** Only a shortened hit is refused. For other blocks the executor keeps the debt, as [K541](K541-a-second-write-is-not-shortened.md)
says. A dead node whose address another has taken is owed nothing.

**Test.** `tests/simulated/test_unheard_nodes.py`. It has no case for the replaced node.

**Cost.** Beyond the log's room, a debt lasts only as long as its executor.
