# K1196: Among over 16 nodes, one wrong date hides blocks and fails offloads

State: Fixed

**Found by** an independent test on real processes. With 17 of 18 dates right, six reloads missed and six offloads failed.

**Cause.** Votes were voided or forgotten, and nobody was dialled for new ones.

**Fix.** A round dials until half of the machines agree, and a read whose date was off goes again. See [the design](../fresh-dates.md).

**Test.** Three cases in [test_witnesses.py](../../tests/simulated/test_witnesses.py). They fail without the fix, and both scripts pass.
