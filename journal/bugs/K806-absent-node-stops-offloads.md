# K806: One absent node stops a tenant's expiring offloads

State: Fixed

Found by an independent test of the fix of K627. After 65,500 blocks, all failed as `store_full`. A node that came back empty did the same.

**Cause.** That fix refused every block whose debt had no room.

**Fix.** Only hits are refused. [K541](K541-a-second-write-is-not-shortened.md) says what that leaves for new blocks. Owing nothing to a dead node whose
address another has taken was tried and undone: it returned under a new address, and served an expired chat.

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Cost.** A node that came back empty counts as absent until `kvpact drain --gone`. Once the debts are full, hits of tenants with several lives fail until then.
