# K750: A tenant was over its quota on a drive for 1 s in every 10

State: Fixed

**Found by** many seeds of the simulation. An idle node kept writing.

**Cause.** A block that only memory could retain was written whenever any drive had room to retain one block. Its own drive took it as unretained, and
the quota dropped it again.

**Fix.** It is written for its retention only if its own drive can retain its whole segment.

**Test.** `tests/disk/test_room.py`.

**Cost.** None.
