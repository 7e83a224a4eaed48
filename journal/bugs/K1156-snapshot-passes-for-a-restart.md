# K1156: A volume that is rolled back to a snapshot passes for a restart

State: Fixed

**Found by** an independent test of the operator's steps. 20 of 40 erased chains hit after a device's snapshot was put back with no reboot.

**Cause.** The seal went by the boot's id, and the log's inode and time of change. A snapshot keeps all three.

**Fix.** A seal in `/dev/shm` counts the node's bans, and files with fewer are taken for restored. See [the design](../whole-logs-and-old-writes.md).

**Test.** [test_restored_machines.py](../../tests/faults/test_restored_machines.py).
