# K81: a node that died at every start was never evicted

Found by an independent test of the operator's tools.

**How it showed.** After 33 failed starts it still had a third of the store.

**Cause.** Every load of over 1 s started the count to its eviction again.

**Fix.** The record counts the loads since a process last registered, and only three hold the
ranges.

**Test.** `tests/membership/test_slow_nodes.py`.

**Cost.** A fourth load in a row is not protected.
