# K727: Retired blocks kept their room for retention on drives

State: Fixed

**Found by** an independent test of the disk tier. 144 of 640 blocks of the next generation were retained.

**Cause.** Only erased tenants' entries were forgotten.

**Fix.** Every revoked retained entry is forgotten: at once after a retirement or an erasure, and otherwise by a search that takes about 1% of the
time.

**Test.** `tests/disk/test_room.py`.

**Cost.** That search.
