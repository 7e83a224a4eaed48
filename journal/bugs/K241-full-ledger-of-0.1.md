# K241: a full ledger of 0.1 opened with a fifth of its blocks gone

**Found by.** An independent test of the upgrades.

**Cause.** Format 1 kept no segments, so each block becomes one, at 1.7 kB of the node's own memory. They overfilled its lists, and were evicted.

**Fix.** The limit on those lists rises by that much for each such block, as far as there is memory.

**Test.** `tests/store/test_earlier_formats.py`.

**Cost.** That memory, until a start finds no such block.
