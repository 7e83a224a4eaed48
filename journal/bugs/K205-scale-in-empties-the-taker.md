# K205: a scale-in could empty the Valkey server that took the slots

**Found by** the test that was written for [K84](K84-valkey-cluster-shrinks.md).

**How it showed.** After the emptied server was removed, the taker lost all its blocks at an executor's next connection.

**Cause.** The executor had visited the removed server for the same slots. As the cluster no longer listed it, it passed
for a stranger that had stood in for the taker.

**Fix.** A visit names its cluster, and a former member's slots count as moved within it (commit 3a1ad1d).

**Test.** `tests/valkey/test_moves.py` and `test_upkeep.py`.

**Cost.** None was seen.
