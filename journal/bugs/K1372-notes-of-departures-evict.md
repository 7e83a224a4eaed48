# K1372: A join evicts from a full drive that gets no new blocks

State: Fixed

**Found by** an independent test, with no fault. A third of the blocks had been reloaded before the join. 6 of 242 were lost, and with 0.12 none. No release has it.

**Cause.** The [notes of departures](K1292-restart-gives-blocks-again.md) counted as new blocks, so the drive copied its used blocks forward, over the others.
And any offer let those notes take the ring further, even a reload's offer of blocks that the drive had.

**Fix.** Such notes are no reason to copy used blocks. They may evict only after a write that had the replicas' blocks.

**Test.** The last two tests of [test_full_givers.py](../../tests/disk/test_full_givers.py), one for each cause. Both fail without the fix.
