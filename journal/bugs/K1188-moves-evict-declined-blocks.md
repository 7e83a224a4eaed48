# K1188: A move evicts blocks that the drives have declined, or the ring's next region

State: Fixed

**Found by** a review of the journal: [K830](K830-moves-crawl-above-drives.md) and [K839](K839-new-racks-evict-from-drives.md) each left a rest.

**Cause.** A move stopped waiting for the drives once an offload had evicted an unwritten block, which under a short budget is all the time. And a ring that was overwriting had no free region to copy its next one into.

**Fix.** See [the design](../background-work.md). A move holds the blocks that it displaces until a drive has them, and never evicts any other. The first region is rewritten in place, with the reads ahead of the writes.

**Test.** `test_a_move_gets_on_among_offloads_that_evict_and_evicts_nothing_itself` in [test_background.py](../../tests/disk/test_background.py), and `test_a_drive_that_has_been_overwriting_keeps_its_next_region_too` in [test_moves.py](../../tests/disk/test_moves.py). One of the two cases of each fails without the fix. Both run in one process, on a fake drive.

**Cost.** A move is slower among offloads that evict. A kill while the first region is rewritten can lose it, and its blocks miss until they are written again.
