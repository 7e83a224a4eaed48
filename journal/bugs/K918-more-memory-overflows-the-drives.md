# K918: a node with more memory is given more than its drives hold

State: Open

Found by an independent test of moves. A roll to three times the memory lost 62 of 960 unretained chains, though the store's drives were 62% full.

**Cause.** Shares follow `--capacity` alone, and a taker that has nothing to give evicts.

**Built, and undone.** Each node's record had the size of its drives, and the map kept that. If all nodes had drives and none ran 0.10, shares followed the larger of each node's memory and drives.
This bug's test then passed. But an independent test soon showed three new losses:

| Bug | Loss | Second attempt |
|---|---|---|
| [K947](K947-old-node-resets-the-shares.md) | A node of 0.10 put the shares back to memory | Mended, unless that node is an editor |
| [K948](K948-unopened-drive-draws-the-store.md) | A drive that never opened earned its node most of the store | Mended |
| [K949](K949-short-budget-leaves-memory-unused.md) | With a short write budget, memory is what a node holds. A plain upgrade then lost blocks | None |

A drive holds only what its budget and speed let it take, so the right share depends on the load. And that form lost blocks in stores that had changed nothing, which is worse than this bug.
Nor did it help second copies, since replicas of 0.10 work out from each node's memory where those lie.

**Left to try.** Shares that follow what nodes really hold. Or a full taker could put its givers off for good, but then a join would never end.

**Test.** tests/known_bugs/test_uneven_drives.py, expected to fail.
