# K847: A drive that hangs briefly during a repair leaves blocks with one copy

State: Fixed

**Found by** an independent check of clients' records. `short_blocks` was 0, and the loss of a rack then left 604 of 720 retained blocks.

**Cause.** A block on a drive that could not be read counted as gone, and only a drive that had been away for 10 s led to a new scan.

**Fix.** A block stays in its line while a drive that is not lost lists it. The script then finds 720 of 720.

**Test.** `test_a_repair_waits_for_drives_that_hang_briefly` in tests/membership/test_moves_evict_nothing.py.

**Cost.** None.
