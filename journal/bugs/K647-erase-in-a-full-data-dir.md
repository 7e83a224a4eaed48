# K647: erased bytes stay in a data directory that was once full
State: Fixed

Found by an independent test of tenants. `erase` exited with 0, and kvpact.blocks had all of them.

**Cause.** The node had gone on in private memory, and wiped only that.

**Fix.** After a wipe the node reads the file past the page cache, and writes whatever differs from its memory.

**Test.** tests/tenants/test_wipes_under_faults.py.

**Cost.** An erasure reads all of a kvpact.blocks that is on a disk. In a directory that was full, blocks that memory has replaced since then miss after a restart.
