# K675: A torn append to its log emptied a whole drive

State: Fixed

**Found by** an independent test of the disk tier. 0 of 64 retained blocks hit after a power cut.

**Cause.** A torn tail looks like damage, and a damaged log may have revoked any block.

**Fix.** Each record is first synced in `kvpact.disk-log-copy`. The copy stands in if it is whole and has all that the log still shows. Both are
written anew at each start. This ends X45 for a drive with one damaged file. What is left: 0.10 writes only the log. If a node goes back to it, and
just the records that it added are destroyed before the next upgrade, the copy passes for whole.

**Test.** `tests/disk/test_log_copy.py`.

**Cost.** One more file of 256 KiB or more, which 0.10 passes over, and one more sync for each entry.
