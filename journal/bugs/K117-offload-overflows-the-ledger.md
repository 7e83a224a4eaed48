# K117: a small node confirmed more blocks than its ledger held

**Found by.** An independent test of the store node.

**How it showed.** 4,096 blocks of 64 ranks were `stored` on a node of 64 MiB, which kept 3,584.

**Cause.** Room in the ledger was taken only at the verdict, when the node could no longer refuse.

**Fix.** It is taken before a write is complete, and a write that finds none fails as `store_full`. A new ledger has
16,384 cells on top of its share of the capacity, and no longer at least so many, so this offload fits.

**Test.** `tests/store/test_room.py`.

**Cost.** A new ledger is up to 2 MiB larger. A directory from an earlier release keeps its size.
