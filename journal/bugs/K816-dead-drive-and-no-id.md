# K816: a node that has always had a dead drive gets a new id in each container
State: Fixed

Found by an independent test of the fix of K672.

**Cause.** Its guess was only in the cache folder.

**Fix.** The guess is noted in the data directory and on the sound drives.

**Test.** tests/disk/test_late_drives.py.

**Cost.** None.
