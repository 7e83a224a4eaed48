# K839: Moves evict blocks from drives that are nearly full

State: Open

**Found by** an independent test of the fixes. Giving racks to six nodes whose drives were 80% full lost 86 and 93 of 1,200 chats with two copies. 0.10 lost 141.

**Cause.** Probably that a taker judges its room by memory alone (`free_share_with`). K663's rule does not cover drives.

**Fix.** Holding nodes with drives to the rule for memory made moves crawl (K830). Counting the drives' own room is left to try.

**Test.** Its script runs in [test_scripts.py](../../tests/known_bugs/test_scripts.py), and is expected to fail.

**Cost.** None so far.
