# K704: After a power cut, a stale data directory made a drive's blocks miss once

State: Fixed

**Found by** an independent test of the disk tier. 64 retained blocks missed as `checksum`.

**Cause.** The ledger was whole, but older than the blocks. A node cannot check its blocks in memory.

**Fix.** If the directory is not on a tmpfs, a start drops the restored blocks that a drive has with the same terms. A boot id cannot tell a clean
reboot from a power cut. A reload that comes before the drive is listed still misses.

**Test.** `tests/disk/test_promises.py`.

**Cost.** After any restart of such a node, those blocks come from the drives.
