# K736: nodes do not note etcd's new addresses
State: Fixed

Found by an independent test of membership. After etcd had moved and was emptied, all refused to start.

**Cause.** The note was saved only when the map changed.

**Fix.** It is also saved when the node finds its store at new addresses.

**Test.** tests/membership/test_own_store.py.

**Cost.** None.
