# K1182: Blocks whose expiry 0.11 shortened are never wiped

State: Fixed

**Found by** an independent test. 70 minutes after their end, all 32 were in both files.

**Cause.** Such an end is only in the log, and the wipes went by a write's own time.

**Fix.** See [the design](../lifetimes.md). The wipes ask the same function as the searches. When an earlier expiry comes, memory and all cells of each drive count as having expired bytes.

**Test.** `test_those_that_an_earlier_release_has_shortened_go_too` in [test_expired_bytes.py](../../tests/retention/test_expired_bytes.py). The first case needed a replica of 0.11 beside this release, so it was repeated with what 0.11 had stored.

**Cost.** While such ends keep coming, a drive reads its unused room every 45 minutes.
