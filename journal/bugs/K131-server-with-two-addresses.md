# K131: a Valkey cluster on machines with two addresses lost stored blocks

**Found by.** An independent test of Valkey as the store.

**How it showed.** With no fault, 267 blocks failed in a minute, and 63 that were `stored` were never found.

**Cause.** One server listed itself at another address than its peers did. Each change between the two lists
dropped its links, and the verdicts that it was owed.

**Fix.** See K148.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** None.
