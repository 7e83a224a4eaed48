# K678: At its quota, a tenant lost its most used prompt first

State: Fixed

**Found by** an independent test of the disk tier. After a restart, the latest chat matched 0 of 24 blocks.

**Cause.** Drives forgot blocks in the order of writing.

**Fix.** The index keeps each block's last use. The least recently used go first, tails before heads, and those in memory last. A block that stays for
its use gets a note, so that a start ranks it as new. Uses from before the tenant reached its quota are not saved.

**Test.** `tests/disk/test_room.py`.

**Cost.** 4 bytes of memory for each block on a drive, and 8 more near used ones. Each use of a tenant's block is looked up in the drives' index. 0.10
reads the notes as renewals that are over.
