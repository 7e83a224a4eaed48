# K830: moves crawl between nodes with drives
State: Fixed

Found by an independent test of the fixes.

**Cause.** The fix of K663 took a node with full memory for a full node, and the memory above a drive always is. A join and a drain of 19 MB took over 70 s, and 11 s before.

**Fix.** A node with working drives puts off no giver. It already lets no parcel in while they are behind.

**Test.** tests/disk/test_slow_handovers.py.

**Cost.** On such a node a move can still evict blocks that its drives have declined, as in 0.10.
