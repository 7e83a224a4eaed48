# K1184: A join evicts small blocks, and so do scattered reloads

State: Fixed

**Found by** an independent test at the limits. A join of two equal nodes evicted 12% of 222,720 blocks of 4 KiB, though both ended 38% full.

**Cause.** Plain keys move block by block, so giver and taker were left with segments of about two blocks. Each counts 1,600 bytes, and none was ever joined again. Reloads cut segments in the same way.

**Fix.** See [the design](../small-pieces.md). What a giver keeps of a segment stays in one piece, and so does what it sends. A taker, and a node that reads its ledger, join the small pieces of one offload. A reload cuts off no piece that is too small. A move counts the index's room too.

**Test.** [test_small_pieces.py](../../tests/store/test_small_pieces.py). All five fail without the fix.

**Cost.** A reload of one tiny block counts as a use of its neighbours: six to nine for blocks of 4 KiB, and the whole segment below about 1.4 KiB. Expiring pieces from different givers are not joined, since their ends differ.
