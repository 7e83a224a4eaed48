# K572: Blocks on drives miss while retention and unfinished offloads fill memory

State: Open

**Found by** many seeds of the simulation. A retained block missed for a while.

**Cause.** A read needs room in memory, and can evict neither of those. Offloads now leave room for one read, or one block of their size, and a read
may evict new blocks that a drive has. So an offload may fail as `store_full` that much sooner.

**Left to try.** No room is kept where one block is over an eighth of memory, and too little if the block on the drive is larger than both 4 MiB and
those being offloaded. A read could go into a buffer outside the arena.

**Test.** `tests/disk/test_tier.py`.
