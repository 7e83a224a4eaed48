# K734: a store that is founded anew forgets its dead and drained nodes
State: Fixed

Found by an independent test of membership, etcd and racks. A drained node served again, and `erase` succeeded while a dead node's file had the tenant's bytes.

**Cause.** Nodes dropped their maps for that of the new origin.

**Fix.** A node first enters in the new map those of its own that it lacks, as absent or drained.

**Test.** tests/membership/test_absent_nodes.py.

**Cost.** None.
