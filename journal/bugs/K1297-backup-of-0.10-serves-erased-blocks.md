# K1297: A node that is restored from a backup of 0.10 serves erased blocks

State: Fixed

**Found by** an independent test of the operator's steps. 26 of 60 erased chains hit while the node with the ban was paused.

**Cause.** Files from before 0.11 had no seal, and counted as born at that start, so that an upgrade would cost no hit.

**Fix.** Any files with no seal count as old. See [the design](../whole-logs-and-old-writes.md).

**Test.** The last case of the test of the first start, in [test_restored_machines.py](../../tests/faults/test_restored_machines.py), has files and no seal. No test opens a real backup of 0.10 while a node is away; the finder's script does, and passes.
