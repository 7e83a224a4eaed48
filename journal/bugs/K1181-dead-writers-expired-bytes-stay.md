# K1181: A dead writer's expired bytes are never wiped, and the node wipes without end

State: Fixed

**Found by** an independent test. After 70 minutes all 111 blocks were in the file, and the idle node used 40% of a core.

**Cause.** Nothing dropped an orphan for its own expiry. The wipe spared it, noted its past end, and so began again at once.

**Fix.** See [the design](../lifetimes.md). A wipe first abandons the offloads whose writes have ended. What it still spares is noted as at most half an hour old, so the next wipe is 15 minutes away.

**Test.** `test_a_dead_writers_go_too_and_the_wipes_then_end` in [test_expired_bytes.py](../../tests/retention/test_expired_bytes.py).

**Cost.** None.
