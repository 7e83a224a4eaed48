# K1163: A pause of under 1 s is ignored

State: Fixed

**Found by** an independent test on real processes. After a pause of 0.9 s, 17 blocks were served 0.64 s late.

**Cause.** Only a longer pause voided held hits.

**Fix.** A witness must have read its date before the write's own end. See [the design](../fresh-dates.md). Beside a node of 0.12, a pause that is shorter than a witness's round trip still passes.

**Test.** Two cases in [test_witnesses.py](../../tests/simulated/test_witnesses.py). They fail without the fix, and the script that first showed it passes.
