# K853: a node that was out of a list during an erasure serves the blocks once it is back

State: Open

Found by an independent test of the operator's tools. A spare had stood in under another list, and the first list then returned.

**Cause, fix and cost.** As for [K844](K844-ban-enters-only-the-commands-list.md).

**Test.** tests/tenants/test_changed_lists.py.

**Remains.** The first list has at most half of its nodes in the command's, as one of two does, or only replicas of 0.10 have used it. Shown in tests/known_bugs/test_bans.py.

Argument: Replicas use `a,b`. Then others use `a,c`, a tenant is erased there, and `a,b` is used again. In one run `c` was a spare, so `b` must miss. In the other `a` was lent to another store, so `b` must hit.
Every command, message and file is the same, and only the operator's intent differs. A list that only 0.10 has used is known just by a hash, so it may be either as well.

Here the default is not the one that misses. That was tried, and wiped an unrelated store's retained blocks ([K890](K890-ban-spreads-through-a-lent-node.md)).

**Left to try.** The command could fail until the operator has named `b` or given up on it. A fixed list has no way to say the latter, short of an empty node at that address for every later ban.
