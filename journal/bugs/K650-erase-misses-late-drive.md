# K650: `erase` succeeds although a drive that was mounted late keeps the bytes
State: Fixed

Found by an independent test of scenarios from public reports. The command exited with 0, and the real drive had 20 of 20 of the tenant's blocks.

**Cause.** The wipe went to a new file under the mount point.

**Fix.** As K708 and K673. The drive is used once it is mounted, or else counts as sick.

**Test.** tests/disk/test_late_drives.py.

**Cost.** None.
