# K656: a node writes blocks into another user's kvpact.disk
State: Fixed

Found by an independent test of tenants. A file of mode 666 got 1 MiB of blocks.

**Cause.** Only the data directory's files had their owner checked.

**Fix.** A drive's file and its log get the same check.

**Test.** tests/disk/test_late_drives.py.

**Cost.** A drive's files must be given to the node's user when that changes.
