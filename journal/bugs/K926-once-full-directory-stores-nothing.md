# K926: a data directory that was once full takes no block until a restart

State: Fixed

An independent test of K899's fix found it. Offloads still failed 15 s after there was room again, and `kvpact status` said `ok`. Another node's drain had not ended after 35 s.

**Cause.** A node that has let go of its files never maps them again (`node/volume/detaching.py`). Before that fix it confirmed blocks that a restart lost, which was worse.

**Fix.** The files are as a kill would have left them, so a restart is right by construction. A node that had no room at the fault watches for it. It then stops as at SIGTERM, and starts again in the same process, on the same ports. A directory that had room at the fault is unreadable, and a restart would only loop, so that still needs an operator.

**Not built.** Writing its memory back. The ledger and its digest must be replaced in one step, or a kill loses every block, and no thread may write to the arena between the last copy and the new mapping.

**Test.** `tests/store/test_full_file_system.py`, with a hole in a full tmpfs for a snapshot's pages. It has not run on ZFS or btrfs.
