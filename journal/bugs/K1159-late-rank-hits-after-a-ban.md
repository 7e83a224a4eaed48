# K1159: A late rank's match hits after a ban or an expiry

State: Fixed

**Found by** an independent test of the core, with no fault. A rank that called 1 s after a ban or an expiry got 8 hits of 8, if another machine's rank had called before it.

**Cause.** One executor asks for all, and did so at its own call. The others vote yes unseen.

**Fix.** It asks only once every executor has the call. That costs a replica across machines one more hop; see [the design](../late-and-paused-ranks.md).

**Test.** [test_long_calls.py](../../tests/simulated/test_long_calls.py). 8 of its 16 cases fail without the fix.
