# K1162: A rank's and a node's machines that pause together serve expired blocks

State: Fixed

**Found by** an independent test on real processes. Reloads were served 7 s late after a pause of 8 s, and 2 s late after a suspend.

**Cause.** The executor kept the votes going by its own uptime, and left it to the node to notice. Only a node with its own boot id had its hits confirmed.

**Fix.** Half of the machines confirm every expiring hit. See [the design](../fresh-dates.md).

**Test.** Three cases in [test_witnesses.py](../../tests/simulated/test_witnesses.py), with up to 9 of 19 machines paused. They fail without the fix, and both scripts pass.
