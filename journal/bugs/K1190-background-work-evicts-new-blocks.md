# K1190: A drain or a wipe takes the drive, and new blocks are evicted unwritten

State: Fixed

**Found by** an independent test under overload. 13-40% of the blocks that were stored during a drain were lost, and 682 of 4,120 during a retirement.

**Cause.** Handed blocks came first in every write, and a wipe took every other call.

**Fix.** See [the design](../background-work.md). The replicas' blocks go first. All else gets the time that they leave, and at least an eighth.

**Test.** The tests of drains and wipes in [test_background.py](../../tests/disk/test_background.py). On real processes, both of the first cases now lose no block.

**Cost.** On a drive that replicas keep busy, a move takes up to eight times as long as on an idle one, and so does a wipe.
