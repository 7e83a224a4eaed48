# K1164: One wrong machine decides alone while the others are silent

State: Fixed

**Found by** an independent test on real processes. All 17 expired blocks of the local node were served.

**Cause.** One vote counted as sure, and a held hit counted after 0.3 s with no answer.

**Fix.** Without half of the machines the block misses. That costs availability: see [the design](../fresh-dates.md).

**Test.** Three cases in [test_witnesses.py](../../tests/simulated/test_witnesses.py). They fail without the fix, and both scripts pass.
