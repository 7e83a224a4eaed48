# K639: After a drive had died, blocks were reported as retained and then evicted

State: Fixed

**Found by** an independent test of the disk tier. A match promised 64 blocks for a day, and 0 hit a moment later.

**Cause.** `retained` was answered from the segment's time, though its pin had gone to the drive.

**Fix.** `Published.promised_s` counts a time only while the segment is pinned or a readable drive lists it. Renewals and handovers both ask it.
Memory also pins again, up to 80% of its size, what a drive has lost or has been unable to read for 3 s.

**Test.** `tests/disk/test_promises.py`.

**Cost.** A renewal looks up its blocks in the drives' index.
