# K1320: A move can still evict a few blocks where drives are small and full

State: Open

**Found by** [random orders on crowded drives](../background-work.md#wrong-guesses), on fake drives of 4 MiB under 2 MiB of memory. 5 of 1,200 seeds lose 1 to 18 blocks, none of them retained. It has not been seen on real processes.

**Cause.** In four seeds the blocks were only in memory. Probably the ring had overwritten their copies, and the move went by the hint that a drive has them.
In the fifth, blocks of three sizes left a ring of about twelve regions with no gap, so it counted as full at under 80%.

**Fix.** None was tried. A move could check the hint. But on a full drive, writing those blocks again would evict others.

**Test.** Two seeds of [test_crowded_rings.py](../../tests/disk/test_crowded_rings.py), expected to fail.
