# K531: A call with two copies takes just over 2 s

State: Open

**Found by** the simulation. Seed 14969 of 0.10 waited 2.09 s.

**Cause.** [Its design entry](../waiting-for-a-second.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** `tests/known_bugs/test_by_design.py`, expected to fail. Its seeds are the 2 of 600 that showed it with cuts and pauses. With only cuts between nodes, none of 300 did.
