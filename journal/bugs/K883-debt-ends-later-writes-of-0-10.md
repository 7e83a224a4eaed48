# K883: On Valkey, a debt ends later writes of release 0.10

State: Fixed

**Found by** an independent test of the fixes. During a roll, new readers deleted 17 of 20 chains that an old replica had just stored.

**Cause.** K835's fix took a write with no date for older than every debt.

**Fix, in part.** A write with no expiry is now dated by its key's life of ten years. One with an expiry still counts as older, and misses until a new replica has stored the block.

Argument: a key of 0.10 ends in an hour. In one run it was written just now with that life. In the other it was written before the debt, with a longer one. Release 0.10 saves only the end, so the keys are the same, and the second must miss.

Two designs were weighed, and neither was built:

- Passing over such a write without deleting it. Replicas of 0.10 would keep their hits, but in the second run they would serve an expired block for the rest of its life.
- Dating it by a scan that began after the debt and did not see it. A scan can miss a key that 0.10 renames meanwhile, which would then outlive its time.

**How it ended.** [A write's expiry never changes](../fixed-expiries-on-valkey.md), so this release makes no debt. And 0.10 no longer works beside it, so no write of 0.10 is later than a debt that it obeys.
A write of 0.10 that expires, and that 0.11 had already condemned in this way, still misses: the argument above holds for it.

**Test.** `tests/valkey/test_expiry.py` shows that no call makes an entry. `tests/valkey/test_entries_of_0_11.py` shows that an old debt spares later writes.
