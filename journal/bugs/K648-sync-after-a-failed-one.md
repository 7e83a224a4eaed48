# K648: an erasure trusts the sync after a failed one
State: Fixed

Found by an independent test of tenants. Writes failed for 0.3 s, `erase` exited with 0, and the disk still had the bytes.

**Cause.** Linux marks pages clean though their write has failed, so the second sync wrote nothing.

**Fix.** As K647.

**Test.** tests/tenants/test_wipes_under_faults.py.

**Cost.** As K647.
