# K890: a ban spreads to an unrelated list through a lent node

State: Fixed

Found by an independent test of the fix of K844. 60 of 60 retained chains of the other store missed.

**Cause.** That fix entered a ban in the log of every list that the node had served.

**Fix.** Only of those of which the command names most addresses. Half was too few for a store of two, and an untold list may be anyone's.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** Going back to a list that has less in common needs the ban again.

The test was seen to fail when a ban enters every list's log: 0 of 43 blocks hit.

## How it ended

A ban now enters only the logs of lists whose nodes the command names all. Other lists [hide its blocks](../foreign-bans.md) until the lent node is emptied, and lose none. The test is in tests/tenants/test_foreign_bans.py.
