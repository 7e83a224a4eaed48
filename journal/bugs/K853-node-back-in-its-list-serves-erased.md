# K853: a node that was out of a list during an erasure serves the blocks once it is back

State: Open

Found by an independent test of the operator's tools. A spare had stood in under another list, and the first list then returned.

**Cause, fix and cost.** As for [K844](K844-ban-enters-only-the-commands-list.md).

**Test.** tests/tenants/test_changed_lists.py.

**Remains.** The first list has at most half of its nodes in the command's, as one of two does, or only replicas of 0.10 have used it. Shown in tests/known_bugs/test_bans.py.
Banning there too was tried, and wiped unrelated stores ([K890](K890-ban-spreads-through-a-lent-node.md)): a list with a spare and another store with a lent node look the same.
