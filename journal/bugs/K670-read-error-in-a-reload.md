# K670: One read error in a reload dropped sound retained blocks

State: Fixed

**Found by** an independent test of the disk tier. 12 s after one error, a match found 0 of 64.

**Cause.** Blocks counted as damaged if their read failed and the labels could then be read.

**Fix.** Each block of a failed read is read again alone. One that fails again is *unread*: no search finds it, so an offload or its second copy can
mend it, but it keeps its place and its retention, and is tried again until it can be read.

**Test.** `tests/disk/test_read_errors.py`.

**Cost.** An unread retained block keeps its region from being reused. It is read again every 3 s at first, and every 60 s at last.
