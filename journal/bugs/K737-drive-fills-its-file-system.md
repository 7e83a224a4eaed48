# K737: a drive that does not fit fills its file system every 3 s
State: Fixed

Found by an independent test of scenarios from public reports. Another program's writes failed for lack of space.

**Cause.** ext4 takes all free space before `fallocate` fails.

**Fix.** The node asks for the free space first.

**Test.** tests/disk/test_late_drives.py.

**Cost.** Space that is reserved for root is not used.
