# K103: nodes with no data directory did not keep the map through a joint restart

Found by an independent test of the operator's tools.

**How it showed.** The first node back evicted the others after 7 s, and took the whole load.

**Cause.** Only a node with a directory announced its stop.

**Fix.** Every node does. The roll call honours that for all; an editor only for a node that will be
back with its blocks.

**Test.** `tests/membership/test_slow_nodes.py`.

**Cost.** If only some of them return, plain keys wait 60 s, as with directories.
