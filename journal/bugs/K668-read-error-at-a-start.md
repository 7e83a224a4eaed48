# K668: A moment of read errors at a start made a drive open as empty

State: Fixed

**Found by** an independent test of the disk tier. After 0.3 s of errors, 0 of 256 retained blocks hit, and the drive counted as well.

**Cause.** The scan took a list that it could not read for a damaged one.

**Fix.** After a failed read the label is read. If that fails too, so does the opening, which is tried again. Otherwise the list is *unread*: the ring
and the wipe leave its cells alone, and it is listed, with the renewals that came later, once it can be read. Only a wipe gives it up, after two
minutes in which the rest of the drive could be read. The simulation of disks no longer excuses a miss after read errors.

**Test.** `tests/disk/test_read_errors.py`.

**Cost.** An unread header keeps up to an eighth of the drive from being written, and an erasure waits up to two minutes for it.
