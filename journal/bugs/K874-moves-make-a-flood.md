# K874: A move makes a quiet tenant a flood

State: Fixed

**Found by** an independent test of the operator's tools. During a join and a drain, 1 to 9 of a tenant's 45 new chains were lost.

**Cause.** Blocks that were handed over counted as their tenant's traffic, and a flood's blocks are kept off the drives.

**Fix.** They count as nobody's.

**Test.** tests/disk/test_moves.py.

**Cost.** None.
