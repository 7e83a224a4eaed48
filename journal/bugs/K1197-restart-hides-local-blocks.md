# K1197: Beside a wrong date, any node's restart hides local blocks

State: Fixed

**Found by** an independent test on real processes. In 10 restarts of another node, 88 stored blocks missed.

**Cause.** A new process that was ahead of any vote was taken as a sign of a pause.

**Fix.** Nothing looks for pauses any more. See [the design](../fresh-dates.md).

**Test.** [test_witnesses.py](../../tests/simulated/test_witnesses.py). It fails without the fix, and the script that first showed it passes.
