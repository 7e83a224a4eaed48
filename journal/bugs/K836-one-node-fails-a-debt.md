# K836: New blocks fail if the node that is to log a debt cannot

State: Fixed

Found by the simulation. With two nodes away, new blocks on a third failed as `node_unhealthy`.

**Cause.** K627's fix has one node log the time for those that are away. If that node had not saved it within half a second, no other was asked.

**Fix.** The executor then asks a second node. A third would hold up the verdict.

**Test.** `tests/simulated/test_absences.py`, which has the seed too.

**Cost.** Such a call takes half a second longer.
