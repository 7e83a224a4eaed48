# K531: A call with two copies takes just over 2 s

State: Fixed

**Found by** the simulation. Seed 14969 of 0.10 waited 2.09 s.

**Cause.** All seconds together [get 1.3 s of silence](../waiting-for-a-second.md), less what a fault has cost already. But only a stall of over 0.7 s counted as one.
In both seeds that were traced, a node stalled for just under that, and two silent seconds followed.

**Fix.** Every wait of over 0.3 s for an answer counts against that time.

**Test.** `tests/simulated/test_time_for_seconds.py` has the case and those seeds.

**Cost.** After a stall, a second that stands in for a silent one has less time to answer.
