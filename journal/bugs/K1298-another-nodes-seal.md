# K1298: A restored drive passes for a plain restart, by another node's seal

State: Fixed

**Found by** an independent test of the operator's steps. A drive's backup was restored on a machine that had once run a node at that address, and 26 of 60 erased chains hit.

**Cause.** A node with only drives believed the seal in its cache folder, which goes by the address, and did not look at the drives' seals.

**Fix.** All seals that a start finds must be unbroken and equal, and the seal in memory goes by the node's id. So a restored drive beside an intact cache folder or data directory now withholds too, until the node is vouched for.

**Test.** [test_restored_machines.py](../../tests/faults/test_restored_machines.py).
