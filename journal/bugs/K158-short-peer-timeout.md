# K158: with a short `peer_timeout_s`, calls made on time failed as `peer_late`

**Found by** an independent test of the client. At 20 ms, about a tenth of the lookups failed.

**Cause.** A rank that had yet to vote told the leader of its call only at its next tick, up to 25 ms later.

**Fix.** With a timeout under half a second, it tells the leader at once.

**Test.** `tests/agreement/test_short_timeouts.py`.

**Cost.** With such a timeout, one more message for each rank and call.
