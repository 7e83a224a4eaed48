# K115: small blocks made a node with room to spare evict all large ones

**Found by.** An independent test of the store node.

**How it showed.** 56,000 blocks of 4 KiB, one a call, made a node that was 71% full evict all 256 blocks of 2 MiB.

**Cause.** When its lists were full, the node evicted whatever was worth least for its room in the arena. Large
blocks free next to nothing in the lists.

**Fix.** A segment is *costly* if a node full of its like would overfill the lists or the ledger. Costly segments
stand in queues of their own, in the same ranking, and only they go when the lists are full.

**Test.** `tests/store/test_room.py`, for the lists and for the ledger.

**Cost.** Up to twice as many queues in the ranking.
