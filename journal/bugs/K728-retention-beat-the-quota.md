# K728: With eight drives, a tenant retained three times its quota

State: Fixed

**Found by** an independent test of tenants. It kept 24.75 MiB of 8.

**Cause.** Each drive gave it half of the quota.

**Fix.** The drives of a node share that half.

**Test.** `tests/disk/test_room.py`.

**Cost.** More refused retentions.
