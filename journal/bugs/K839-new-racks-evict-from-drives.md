# K839: Moves evict blocks from drives that are nearly full

State: Fixed

**Found by** an independent test of the fixes. Giving racks to six nodes whose drives were 80% full lost 86 to 116 of 1,200 chats with two copies. 0.10 lost 141.

**Cause.** A taker judged its room by memory alone. And a drive is a ring, which overwrote its oldest blocks however many it had given away.

**Fix.** K663's rule now goes by the drive's own room, holes included. After a move the ring carries all its blocks forward, which closes the holes (`node/disk/compaction.py`).
A taker that seems full first forgets its expired and banned blocks. The script then lost 0 of 1,200.

| Option | Why not |
|---|---|
| Always close holes | A tenant at its quota makes them all the time, so the drive would rewrite itself without end |
| Close them for one round after any move | Each node's death would rewrite every drive of the store |
| Count the holes that were closed | Carrying makes new ones, so it stopped too soon |
| **Do so for twice the bytes that have moved** | Chosen |

A drive is full once it has less room than a 32nd, one region and one write. One that was already overwriting when the move began can still lose the region that was next in turn, if that has over 32 MiB or 256 blocks.

**Test.** tests/disk/test_moves.py, and simulated drives that are 80% full in tests/membership/test_moves_evict_nothing.py.

**Cost.** For each byte that it gathers, a drive rewrites its blocks over its holes: by arithmetic 4 bytes at 80% full, and 31 at most. That ignores the budget. `Parcel` has one more field.
