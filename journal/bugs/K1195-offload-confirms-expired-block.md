# K1195: After a pause, an offload reports expired blocks as found and retained

State: Fixed

**Found by** an independent test on real processes. Two blocks that had expired 4 s before were reported as retained hits, and the next reload missed.

**Cause.** Only the answers to reads said that they had met an expiring write.

**Fix.** Those to claims do too. If the write had ended, that block fails as `clock`, and the next offload stores it. See [the design](../fresh-dates.md).

**Test.** Three cases in [test_witnesses.py](../../tests/simulated/test_witnesses.py). They fail without the fix, and the script that first showed it passes.
