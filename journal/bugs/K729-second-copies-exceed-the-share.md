# K729: With unequal racks, one tenant's second copies pin 80% of a node

State: Open

**Found by** an independent check of clients' records. Another tenant got 0 of 9 blocks retained there.

**Cause.** Every copy from another node gets a drain's room for retention.

**Left to try.** No fix was built. Holding second copies to the tenant's share alone would leave them unretained while `retained` is true, and a lost
rack would then lose the blocks. First the answer to a `Copy` must say that the second is not retained, and the executor must report that (X12).

**Test.** `tests/known_bugs`.
