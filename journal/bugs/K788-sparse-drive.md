# K788: a drive that is restored from a sparse copy does not take its space
State: Fixed

Found by an independent test of the first fixes. 1 MiB of 128 was allocated.

**Cause.** Space was allocated only if the size differed.

**Fix.** A node fills the holes when it opens the drive, if there is room.

**Test.** tests/disk/test_late_drives.py.

**Cost.** None.
