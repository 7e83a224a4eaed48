# K1370: A drain succeeds, and leaves the blocks that its drive is rewriting

State: Fixed

**Found by** an independent test. The leaver's drive was full and wrote 1 MB/s, and one taker was paused for 3 s. Two runs lost 8 and 9 of 798 blocks, and 0.12 lost none. No release has it.

**Cause.** The [notes of departures](K1292-restart-gives-blocks-again.md) need room, so a giver too [rewrites a region in place](../background-work.md#the-first-region). Meanwhile no index lists that region's blocks.
A scan that ran then found nothing left to give. After a join, such blocks stayed on the old node, where no replica looks.

**Fix.** A leaver waits for such a write, and any node scans again after one.

**Test.** `test_a_move_leaves_no_block_behind_that_is_being_rewritten` in [test_full_givers.py](../../tests/disk/test_full_givers.py). Both cases fail without the fix.

**Cost.** A drain waits while that write hangs. Each such write has the node scan its blocks again, for moves, second copies and routers. That was not measured.
