# K1292: After a join, a restart of the old node makes the new one evict newer blocks

State: Fixed

**Found by** an independent test. A tenant at its quota lost its newest 121 of 256 chains, and 120 evicted ones came back.

**Cause.** A drive forgot a block that it had given away only in memory. A start listed it again, and the taker wrote it as its newest.

**Fix.** A drive gets a note for each such block, by which a start passes over it. On a full drive the note waits for the replicas' next write, or it would evict. Release 0.12 takes that for a note that changes nothing. A mark for each range in the drive's log would be smaller, but that log never shrinks.

**Test.** `test_a_giver_that_restarts_has_only_what_it_kept_or_got_back` in [test_moves.py](../../tests/disk/test_moves.py), and the next test there. On real processes the case with a quota now loses nothing.
The case with full drives still loses 55 of 465 chains, though at most three blocks were given again. That has another cause: the third match of a chain makes its end a fork point,
which a drive records by writing the block again. With chains of four blocks, reads alone cost 0.12 and this release about a sixth of what full drives hold.

**Cost.** A note takes 512 bytes of writes, and up to 32 KiB of room for one round. Blocks whose note was not written yet, or that were given under 0.12, are still given again.
