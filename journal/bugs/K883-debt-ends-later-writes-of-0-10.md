# K883: On Valkey, a debt ends later writes of release 0.10

State: Fixed

**Found by** an independent test of the fixes. During a roll, new readers deleted 17 of 20 chains that an old replica had just stored.

**Cause.** K835's fix took a write with no date for older than every debt.

**Fix.** Such a write is dated by its key's life of ten years. One that has an expiry cannot be dated, and so still counts as older.

**Test.** [test_every_write.py](../../tests/valkey/test_every_write.py).

**Cost.** During a roll, a block with a debt misses if 0.10 stores it again with an expiry, until a new replica has stored it.
