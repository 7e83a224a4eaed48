# K1282: On Valkey, a write is lost when another write of its block expires

State: Fixed

**Found by** an independent test on real processes. A match found 8 of 8 blocks with no expiry, and none once the other write had expired.

**Cause.** A spare is reached only through the writes before it, and Valkey deletes those by itself.

**Fix.** The writes of a block are kept in the order of their lives, the longest first.

**Test.** [test_library.py](../../tests/valkey/test_library.py), for all 24 orders of four writes. 23 fail without the fix.
