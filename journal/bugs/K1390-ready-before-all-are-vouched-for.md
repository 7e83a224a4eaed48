# K1390: A replica is ready while nodes still withhold their blocks

State: Fixed

**Found by** CI, in the test that opens an old store under new addresses. Right after `wait_ready`, 6 of 24 blocks hit. With the third node started beside the replica, that happened in 4 of 4 runs, and in none of 4 with the fix.

**Cause.** No log was whole, and the first two links had stopped waiting for the third node. When its link opened, its log's sum was the rank's own, so the rank did not read that log.
It vouched for the third node alone and was ready. The other two withheld their blocks until a later tick had read it.

**Wrong guesses.** A third node that is paused, or restarted at its old address, did not show it in 3 runs each.

**Fix.** A new link's log is read before the link is ready, if another node awaits a vouch and no link waits for that log already. That costs one request, sent beside the readings that the link waits for anyway.

**Test.** The test of a late node in [test_log_exchange.py](../../tests/transfer/test_log_exchange.py).
