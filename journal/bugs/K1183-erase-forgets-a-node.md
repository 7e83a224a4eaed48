# K1183: `erase` forgets a node after 16 changes of a list, or a restore of etcd

State: Fixed

**Found by** two independent tests. In each, `kvpact erase` exited with 0 while a node that it did not name had the tenant's bytes.

**Cause.** A node forgot the least recently used of 17 lists, even if only that one named a node. And after a restore of etcd, a new node numbered the backup's map beyond the latest, so the nodes gave up the only map that had the absent node.

**Fix.** A list is forgotten only if it is given up, or if the other lists name all its nodes. So there are at most as many beyond 16 as there are nodes that nobody has given up on.
A node that takes a map which lacks a node with a directory enters that one as absent, and keeps its old map saved until then. No true successor of a map lacks such a node, so it need not know which map descends from which.

**Tests.** The last one in [test_changed_lists.py](../../tests/tenants/test_changed_lists.py), and [test_lost_nodes.py](../../tests/membership/test_lost_nodes.py), simulated.

**Limits.** Drains since the backup are still lost with that map. An erasure before any node with the latest map is back is as in [K1265](K1265-emptied-etcd-forgets-all-nodes.md).
