# K696: On a slow drive, reloads with no deadline missed

State: Fixed

**Found by** an independent test of the disk tier. 1,153 of 1,536 blocks missed as `absent`.

**Cause.** The 0.7 s for a read counted its time in the queue.

**Fix.** They count from when the drive last ended a read, or began this one. A read that a request waits for keeps its place. One read of over 0.7 s
still counts as a hang (X46).

**Test.** `tests/simulated/test_slow_drives.py`.

**Cost.** Such reloads take longer, and do not miss early.
