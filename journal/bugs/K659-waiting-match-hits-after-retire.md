# K659: A waiting match hits after `retire` has succeeded

State: Open

Found by an independent test of the client and the executor. At its deadline it gave the hits of a walk from up to 1 s before.

**Cause.** The kept result was not checked again.

**Fix.** The check of [K752](K752-long-reload-hits-after-retire.md), from the start of that walk. A kept result may still name a block that
has expired since; its reload misses.

**Test.** `tests/simulated/test_long_calls.py`.

**Cost.** None.

**Remains.** Retirements are fixed, but not expiry: a kept result can report a hit up to 1 s past the block's time. Shown by `test_a_waiting_match_has_no_hit_that_has_expired_since_its_last_walk` in tests/known_bugs/test_partly_fixed.py.
