# K1371: Blocks miss while a move has their part of a drive rewritten

State: Open

**Found by** an independent test. In a join, 8 of 242 blocks missed for about half a second, on a full drive that wrote 20 MB/s. With 0.12 none did.

**Cause.** A drive that [rewrites a region in place](../background-work.md#the-first-region) drops all of its blocks from the index, and lists each again once it is written.
If that write fails or the node is killed, they are lost. 0.12 evicted them for good at the next new block. But it wrote no [notes of departures](K1292-restart-gives-blocks-again.md), so a giver that got no new blocks kept them.

**Fix.** None was tried. Searches could wait for that write, as they do for a drive that is starting. Or the notes could wait for new blocks even where the drive could gather room for them.

**Test.** `test_a_block_hits_while_it_is_being_rewritten` in [test_full_givers.py](../../tests/disk/test_full_givers.py), expected to fail.
