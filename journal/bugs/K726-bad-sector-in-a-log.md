# K726: A bad sector in its log kept a drive out for good

State: Fixed

**Found by** an independent test of the disk tier. The drive never opened, through restarts.

**Cause.** The log had one copy, and an error in it failed the opening.

**Fix.** The copy of [K675](K675-torn-log-emptied-a-drive.md) stands in, and the drive keeps its blocks. If neither file can be read, the drive stays
out until one can, or until both are removed.

**Test.** `tests/disk/test_log_copy.py`.

**Cost.** As K675.
