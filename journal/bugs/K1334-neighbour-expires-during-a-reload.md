# K1334: A reload misses a lasting block if its neighbour expires during the call

State: Fixed

**Found by** the simulation, with no fault. No release has it.

**Cause.** [A date that is refuted](../fresh-dates.md) cost an answer all its hits, unless the batch could go again. One that had been answered in part could not.

**Fix.** The rest of such a batch goes again. And a write counts if the witnesses' own dates were before its end, so a second try is not refuted again.

**Test.** [test_witnesses.py](../../tests/simulated/test_witnesses.py). It fails without the fix. In the scene that first showed it, 12 reloads of 6 seeds missed before, and none after.
