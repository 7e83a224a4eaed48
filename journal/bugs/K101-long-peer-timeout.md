# K101: With `peer_timeout_s` over 15, an `if_absent` offload of stored blocks fails

**Found by** an independent test of the core.

**How it showed.** A rank that was 17 s late, within its timeout, made the offload fail as `incomplete_write`.

**Cause.** Ranks asked a node to keep only offloads that had staged a slice. One whose claims were all hits expired,
and the late rank's claim met its tombstone.

**Fix.** Such an offload is held too.

**Test.** `tests/simulated/test_healthy_if_absent.py`.

**Cost.** A hold every 0.3 s for as long as such an offload is open.
