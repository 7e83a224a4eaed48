# K1268: After a power cut, `erase` leaves a tenant's bytes in a data directory

State: Fixed

**Found by** an independent test, with a file system that drops unsynced writes. `kvpact erase` exited with 0, and slices of 10 of the tenant's offloads stayed in `kvpact.blocks`.

**Cause.** The ledger had reached the disk while the node was idle, and the blocks later. The node resumed from that whole but old ledger, which listed another tenant's blocks where the erased bytes lay. A wipe spares what is listed.

**Fix.** A note says in which boot, and with which files, the directory was last opened. A clean stop syncs the files and removes it. After any other boot, or in a copy, the node checks each block against its checksums before it serves, and drops those that fail. See `node/volume/unsynced.py`.

| Option | Why not |
|---|---|
| Start empty after an unclean end | It loses the blocks of a node that is killed before a clean reboot, and of a copy that was made while it was idle |
| Check after every reboot, with no note | A node is not told where unequal slices begin, so it would drop those blocks after a clean reboot too |
| Check each block when it is first found | The wipe and the copier would each need that guard |

**Test.** [test_unsynced.py](../../tests/store/test_unsynced.py). The test that found it can no longer set its scene, since the start's wipe has removed those bytes before the command runs.

The first fix spared directories on a tmpfs and copies in the same boot. A second test showed the leak again with a copy that was made file by file. [K1350](K1350-going-back-leaves-a-directory-marked-synced.md) and [K1351](K1351-copy-in-place-is-not-checked.md) were two more holes.

**Cost.** On a disk, a stop takes as long as the sync, and a start after a power cut as long as reading all blocks; neither was timed. Blocks with unequal slices are dropped if the node did not stop cleanly before a reboot or a copy ([K1354](K1354-unequal-slices-are-dropped.md)).
A directory whose last user was 0.12 has no note, and is trusted once, as before.
