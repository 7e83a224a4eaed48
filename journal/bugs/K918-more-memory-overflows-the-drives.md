# K918: a node with more memory is given more than its drives hold

State: Open

Found by an independent test of moves. A roll to three times the memory lost 62 of 960 unretained chains, though the store's drives were 62% full.

**Cause.** Shares followed `--capacity` alone, and a taker that has nothing to give evicts.

**Fix, in part.** Each node's record has the size of its drives, and the map keeps that. If all nodes have drives, shares follow the larger of each node's memory and drives.
While a node of 0.10 runs they follow memory, since it may edit the map and would undo each step.

**What is left.**

| Case | Why |
|---|---|
| Second copies still follow memory | Replicas of 0.10 work out where those lie from the memory in the map, also after `kvpact upgrade`. Anywhere else they would not find them once a rack is lost |
| A store in which some nodes have no drive still follows memory | Otherwise the first node to get a drive would be given most of the store's traffic, and would turn offloads away. Neither choice keeps both promises |

**Test.** tests/membership/test_uneven_drives.py, where those two cases are expected to fail.

**Cost.** Traffic follows the drives too. A store whose drives are out of proportion moves blocks when its last node is upgraded, and so does any store when a node restarts with fewer drives. One field in the map, in its differences, and in a node's record.
