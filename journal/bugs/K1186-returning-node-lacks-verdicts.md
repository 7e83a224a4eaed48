# K1186: A returning node gets only the last 1,024 verdicts that it missed

State: Fixed

**Found by** an independent test. 2,200 offloads ended as `stored` just after a node was killed. After its return 4,750 of their 17,600 blocks were absent for good, but by exact key.

**Cause.** An executor dropped the oldest verdict for a node that had left once it had 1,024, or once its shared table was full. So it did with those that no other node had taken yet.

**Fix.** Both limits are deleted. Only offloads that were open when their node left get there, so the limit on open calls bounds them. A full table now gives up only the copy for a successor.
They are still given up after 10 minutes, which is [K181](../../docs/known-issues.md).

**Test.** [test_owed_verdicts.py](../../tests/transfer/test_owed_verdicts.py). The run that found it now passes.
