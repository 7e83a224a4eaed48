# K649: a drive's wipe overlooks a failed sync
State: Fixed

Found by an independent test of the disk tier. About 500 of 2,048 erased blocks stayed in the file.

**Cause.** A commit between two steps took the error, and the wipe's last sync succeeded.

**Fix.** Each step syncs what it has written.

**Test.** tests/tenants/test_wipes_under_faults.py.

**Cost.** One sync for each 16 MiB that is zeroed.
