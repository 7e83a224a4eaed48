# K125: a node that had served under another etcd emptied the whole store

Found by an independent test of the operator's tools.

**How it showed.** One node was started with a wrong etcd address, and then with the right one. All
nodes lost all blocks.

**Cause.** Its memory listed the eras of both stores in one row, so the first store's era looked
like one that a restore had brought back.

**Fix.** A map has an origin that outlasts its eras, and a node keeps one memory for each origin.
The other store could also be this one's successor in an emptied etcd, with the first restored
since. So a node that has served elsewhere does not vouch in a roll call, until a serving node has
vouched for it.

**Test.** `tests/membership/test_standing.py`, for both cases.

**Cost.** If all nodes visit another etcd together, plain keys start empty: that equals the restore.
Placed keys are kept.
