# K679: Expired blocks used up a quota on drives

State: Fixed

**Found by** an independent test of tenants. 80 of 96 live blocks were dropped while the tenant was under its quota.

**Cause.** Trimming went by age alone.

**Fix.** It first forgets all of the tenant's expired and revoked blocks, and only then works out what is too much.

**Test.** `tests/disk/test_room.py`.

**Cost.** Two searches of the index in place of one.
