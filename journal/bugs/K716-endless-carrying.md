# K716: An idle node copied retained blocks without end

State: Fixed

**Found by** an independent test of the disk tier. It wrote 2,400 MiB in 5 s.

**Cause.** Large blocks left half of each region empty, and so filled the ring within their share. Carrying always came first.

**Fix.** A retained block counts with its part of its region. New blocks wait for one round of carrying at most.

**Test.** `tests/disk/test_room.py`.

**Cost.** A drive retains fewer blocks if each is over a 128th of it.
