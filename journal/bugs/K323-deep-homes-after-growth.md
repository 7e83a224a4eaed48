# K323: after a small store had grown, matches missed some chains

**Found by** an independent test of the fix of [K187](K187-ranges-move-empty.md).

**How it showed.** After growth from 2 nodes to 11, matches missed 4% of the chains that were stored during a pause.

**Cause.** Writers in a larger store try fewer candidates for a second home, and walks did not ask the deeper ones once
those had moved. That is 0.3% of second homes from 4 nodes to 5, and 14% from 2 to 12.

**Fix.** A walk that has no other lead asks them for its first missing block: one lane, of the run that would begin there and of the one
that has the block before. To ask them for every run and lane would have tripled all walks.

**Test.** `tests/client/test_whole_prefix.py`. It replaces a case that was expected to fail, and looked only at the homes that every walk asks.

**Cost.** A map shows how small a store has been only by the nodes that have kept ranges since its first map. Where those are few, as after growth or after all nodes were
replaced, a match that ends in a miss asks up to six nodes more (eight from 100 nodes on), may take a second round trip, and waits for those nodes too.
