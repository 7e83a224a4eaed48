# K1382: `erase` passes over a listed node's only drive, if that is left out

State: Open

**Found by** an independent test of the fix of K1302. The command exited with 0, and 68 of the tenant's blocks stayed on the drive. 0.12 does the same.

**Cause.** The note of a node's drives lies in its own folders, and in the cache folder under its id. Without the drive and a data directory, the node has a new id.

**Tried.** Nothing. On a fixed list the note could also be kept by address, as bans are.

**Test.** None yet.
