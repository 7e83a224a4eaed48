# K703: Renewals alone pushed the blocks off a drive that was 2% full

State: Fixed

**Found by** an independent test of the disk tier. 0 of 64 hit after 1,300 matches.

**Cause.** Each renewal writes a note for each block, and notes turn the ring.

**Fix.** While notes take half of the ring or more, all blocks are carried. Smaller or rarer notes would only have delayed the loss. On a drive that
is over half full of blocks, notes still displace the oldest.

**Test.** `tests/disk/test_room.py`.

**Cost.** Such a drive writes up to twice as much, beyond its budget.
