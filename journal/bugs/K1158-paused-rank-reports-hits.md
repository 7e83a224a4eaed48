# K1158: A paused rank reports hits after a ban has succeeded

State: Open

**Found by** an independent test of the core. A rank that was stopped with a reload open reported 8 hits, 3 s after `retire` or `erase` had exited with 0.

**Cause.** An executor checks its log when it votes, and the rank takes the result later.

**Fix.** None. A check when the rank takes the result was tried, and splits the ranks' verdicts. [The design](../late-and-paused-ranks.md) argues that no fix exists.

**Test.** [test_bans.py](../../tests/known_bugs/test_bans.py), expected to fail.
