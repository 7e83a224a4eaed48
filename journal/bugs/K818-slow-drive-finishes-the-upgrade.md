# K818: after a reboot with a slow drive, a listed node cannot go back to 0.10
State: Fixed

Found by an independent test of the fix of K672.

**Cause.** A new data directory beside an unread drive got the newest level, and zeros for its id.

**Fix.** It gets 0.10's level, and the id as soon as the drive confirms it. After a wrong guess, or beside a new drive, the node needs one more start before it goes back.

**Test.** tests/disk/test_late_drives.py.

**Cost.** A node that has never read a drive needs `kvpact upgrade`. Another may stay at 0.10's level until its next start.
