# K719: a restored etcd gives a dead node its share
State: Fixed

Found by an independent test of membership, etcd and racks. Offloads failed for 13 s.

**Cause.** The backup had the node's record, and etcd renewed its lease.

**Fix.** The transaction that puts the map back deletes all records. Running nodes write theirs again.

**Test.** tests/membership/test_absent_nodes.py.

**Cost.** None.
