# K967: one absent node idles three healthy ones

State: Fixed

While one node of 16 was dead, the three others of its group got under a third of their share of new blocks. The rest evicted, although those had room.

**Cause.** `_home_cost` in `executor/matching/placing.py` prefers the home with fewer nodes out of use, before it looks at load.

**Test.** `tests/simulated/test_absent_share.py`, simulated.

**Fix.** [That term is deleted](../absent-nodes-share.md).
