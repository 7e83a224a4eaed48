# K659: A waiting match hits after `retire` has succeeded

State: Fixed

Found by an independent test of the client and the executor. At its deadline it gave the hits of a walk from up to 1 s before.

**Cause.** The kept result was not checked again.

**Fix.** The check of [K752](K752-long-reload-hits-after-retire.md), from the start of that walk. For expiry, nodes and Valkey tell a waiting match how long its hits last, and a kept result
counts no longer. An earlier expiry that is given meanwhile shows in the looks at the hits, in the last walk, or in one that begins 75 ms before a deadline. If the
node is silent by then, its last answer counts, as in any match.

**Test.** `tests/simulated/test_long_calls.py`, `tests/simulated/test_waits.py` and `tests/waits.py`.

**Cost.** One more field in a walk's answer, and one more walk before a deadline.
