# K918: a node with more memory is given more than its drives hold

State: Fixed

Found by an independent test of moves. A roll to three times the memory lost 62 of 960 unretained chains, though the store's drives were 62% full.

**Cause.** Shares follow `--capacity` alone, and a taker that has nothing to give evicts.

**Built, and undone.** Each node's record had the size of its drives, and the map kept that. If all nodes had drives and none ran 0.10, shares followed the larger of each node's memory and drives.
This bug's test then passed. But an independent test soon showed three new losses:

| Bug | Loss | Second attempt |
|---|---|---|
| K947 | A node of 0.10 put the shares back to memory, even if it was kept out. Up to 237 of 800 chains were evicted | Mended, unless that node is an editor |
| K948 | A drive that never opened earned its node 84% of the store. 96 of 400 chains were evicted | Mended |
| K949 | With a short write budget, memory is what a node holds. 143 of 680 chains were evicted, and up to 25 by a plain upgrade | None |

A drive holds only what its budget and speed let it take, so the right share depends on the load. And that form lost blocks in stores that had changed nothing, which is worse than this bug.
Nor did it help second copies, since replicas of 0.10 work out from each node's memory where those lie.

**Left to try.** Shares that follow what nodes really hold. Or a full taker could put its givers off for good, but then a join would never end.

**Test.** tests/known_bugs/test_uneven_drives.py, expected to fail.

## How it ended

[A node asks for the smaller of its two shares](../weights.md), and no weight changes unless its node does. The tests are in tests/membership/test_weights.py.
