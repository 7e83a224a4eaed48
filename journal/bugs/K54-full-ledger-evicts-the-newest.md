# K54: a full ledger made a nearly empty node evict its newest blocks

**Found by.** An independent test of the store node.

**How it showed.** With a data directory and prompts of 128 blocks whose first stayed popular, every offload was
evicted by the next, on a node that was 12% full.

**Cause.** A record kept all its cells until its last block had gone. And room in the ledger was sought as if a whole
capacity were coming in, so no block was too new to go.

**Fix.** A full ledger first rewrites the records that have lost half of their blocks, in steps that a kill cannot
tear. It then evicts only segments that take more than their share of it, and spares the newest tenth. Shorter
records were not used: they would come back from a restart as small segments, and overfill the node's lists.

**Test.** `tests/store/test_room.py`, with a kill at each step of a rewrite.

**Cost.** Up to 512 cells stay free for rewriting. One case is left. If the ledger cannot hold a tenth of the
capacity (blocks of 512 bytes from several ranks, one a call, or up to 2 KiB from 64 ranks), the longest unused go
early, since the node would otherwise refuse every write for ever.

**That case** is now fixed too. The ledger's file is five times as long, and the rest takes memory only when the node would
otherwise evict a new block (`tests/store/test_growing_ledger.py`). That costs every directory 0.1% of its capacity for
the marks, which a start reads, and 12.6% in address space. A node that has no memory to spare keeps a smaller ledger.

**Directories of earlier releases** kept their small ledger. A start now enlarges it in place, by way of a copy of the part
that was ever written, so that a kill loses nothing (`tests/store/test_earlier_formats.py`). A whole new file would have
needed 3% of the capacity twice over. The format is unchanged. That one start takes longer in proportion to the used part,
and if there is no room for the copy, a later start tries again.
