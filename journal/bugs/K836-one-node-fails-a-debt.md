# K836: New blocks fail if the node that is to log a debt cannot

State: Open

**Found by** the simulation. With two nodes away, new blocks on a third failed as `node_unhealthy`.

**Cause.** K627's fix has one node log the time for those that are away. If that node has not saved it within half a second, no other is asked. Why it had not in this run is untraced.

**Fix.** None tried. The executor could ask the next node that has answered.

**Test.** [test_by_design.py](../../tests/known_bugs/test_by_design.py), expected to fail.

**Cost.** None so far.
