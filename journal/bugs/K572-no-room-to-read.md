# K572: Blocks on drives miss while retention and unfinished offloads fill memory

State: Fixed

**Found by** many seeds of the simulation. A retained block missed for a while.

**Cause.** A read needs room in memory, and can evict neither of those. A first fix kept room only for blocks under an eighth of memory, and went by the size of those being offloaded.

**Fix.** Offloads and retention both leave room for the largest block that the drives list. If that block and one that is being offloaded do not fit in memory together, the offload still goes ahead,
and the read misses if its verdict takes over 0.7 s. That is overload, as on a node that holds one block.

**Test.** `tests/disk/test_tier.py`.

**Cost.** On a node of under eight blocks, an offload fails as `store_full` one block sooner, and a retention may be refused.
