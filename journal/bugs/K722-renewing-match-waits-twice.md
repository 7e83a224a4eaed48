# K722: A match with `retain_s` ends 2.7 s after the store pauses

State: Fixed

Found by an independent check of clients' records under faults. Only in stores with two copies.

**Cause.** The renewal got as long as the walk before it.

**Fix.** A renewal that follows a walk or a transfer which was held up gets 0.3 s.

**Test.** `tests/simulated/test_long_calls.py`.

**Cost.** Such a call may report blocks as not retained that a slow node would have retained.
