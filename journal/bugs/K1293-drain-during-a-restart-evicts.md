# K1293: A drain during another node's restart evicts blocks that fit afterwards

State: Fixed

**Found by** an independent test. 40 of 440 chains were lost, and the store ended 78% full.

**Cause.** Since [K195](K195-drain-during-a-restart.md), the running nodes took the absent one's part too, and evicted for blocks that they had only until it was back.

**Fix.** Fair shares are those of all staying members. The leaver keeps the absent one's part until that is back or declared dead, and `kvpact drain` does not time out while a node restarts.

**Test.** `test_a_drain_while_another_node_is_away_evicts_nothing` in [test_moves_evict_nothing.py](../../tests/membership/test_moves_evict_nothing.py). Two tests that asked for the old rule now ask that the leaver keeps no more than that part.

**Cost.** Such a drain ends up to about 70 s later. While over half of the nodes are silent, it ends only once they are back or given up on.
