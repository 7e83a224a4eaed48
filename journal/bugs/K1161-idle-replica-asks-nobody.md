# K1161: Among over 16 nodes, an idle replica asks no other machine for the date

State: Fixed

**Found by** an independent test on real processes. After a pause of 9 s, reloads were served 7 s late. After 11 idle minutes, its own wrong date decided.

**Cause.** Only open links counted as other machines, and idle ones are closed.

**Fix.** The members say how many must answer, and those are dialled. See [the design](../fresh-dates.md).

**Test.** Three cases in [test_witnesses.py](../../tests/simulated/test_witnesses.py). They fail without the fix, and both scripts pass.
