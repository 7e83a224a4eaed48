# K697: a draining node that restarts without etcd evicts every tenant with a quota
State: Fixed

Found by an independent test of membership, etcd and racks. A tenant at 3% of its quota lost a third of its blocks.

**Cause.** Its share was 0, and it did not count as handing over until it had caught up.

**Fix.** A node's blocks count as moving until it has found that it has nothing to give.

**Test.** tests/membership/test_moves_evict_nothing.py.

**Cost.** None.
