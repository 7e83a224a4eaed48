# K676: With a quota, a restart dropped blocks whose retention had been renewed

State: Fixed

**Found by** an independent test of the disk tier. 0 of 64 hit.

**Cause.** The quota was enforced while the lists, and so the renewals, were still being applied.

**Fix.** Nothing trims or finds on a drive until all its lists are applied.

**Test.** `tests/disk/test_room.py`.

**Cost.** A starting drive serves nothing until then.
