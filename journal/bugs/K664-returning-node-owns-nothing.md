# K664: a node that once rebooted returns from the dead owning nothing
State: Fixed

Found by an independent test of membership, etcd and racks. It handed all its blocks to its heirs, which evicted 384 of 2,432.

**Cause.** A range was owed only to the first node that was evicted with it. That was the node's earlier self, which never returns.

**Fix.** A range is owed to every node that was evicted with it. A return cancels the claims of those that inherited it later.

**Test.** tests/membership/test_map.py.

**Cost.** None.
