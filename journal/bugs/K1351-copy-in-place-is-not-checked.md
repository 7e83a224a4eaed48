# K1351: A copy of a busy node that is put back in place is not checked

State: Fixed

**Found by** an independent test of the fix of [K1269](K1269-offload-confirms-a-stale-block.md). After `cp -a backup/. data/`, 20 offloads were confirmed, and their reloads missed.

**Cause.** The note named the boot and the inode of the blocks, and both are the same after such a copy.

**Fix.** It names an empty file's inode and the time at which its status changed, which no copy can set. The header was tried for that file first, but a change of the capacity rewrites it. A volume's snapshot that is put back in the same boot keeps both; it has all files as of one moment only if it was frozen.

**Test.** `test_so_it_is_in_a_copy_that_was_made_meanwhile` in [test_unsynced.py](../../tests/store/test_unsynced.py).
