# K853: a node that was out of a list during an erasure serves the blocks once it is back

State: Fixed

Found by an independent test of the operator's tools. A spare had stood in under another list, and the first list then returned.

**Cause.** A ban was confirmed without the nodes of the lists that the command's had replaced.

**First fix.** As for [K844](K844-ban-enters-only-the-commands-list.md), the ban enters the logs of lists of which the command names most nodes. That left a list of two, and one that only replicas of 0.10 had used.
Entering it in every list's log wiped an unrelated store's retained blocks ([K890](K890-ban-spreads-through-a-lent-node.md)).

**Second fix.** Only the operator knows whether an earlier list's other nodes may return. So the named nodes obey the ban, but `retire` and `erase` exit with 1 until those others are named too, or given up with `--gone`.
A node saves that with the list, until replicas use the list again.

**Test.** tests/tenants/test_changed_lists.py. Its five new cases on real processes fail without the second fix.

**Cost.** After a node has left a list, or its address is spelled anew, one ban needs `--gone`. So does any change of a list that only 0.10 has used. One appended field each in `AskWiped`, `Wiped` and the note of lists.

**Remains.** No named node remembers the earlier list: each has been emptied since, has restarted with neither a directory nor a drive, ran 0.10 then, or has had 16 later lists that were not given up. Shown in tests/known_bugs/test_bans.py.
A node that returns although it was given up is [K867](K867-forgotten-node-misses-bans.md).

Argument: Replicas use `a,b`. Then `a` loses its files, others use `a,c`, and a tenant is erased there. Or `a,c` is a new store. The command and all that it reaches are the same in both runs, and to refuse both is to refuse every ban of every list.
Later replicas use `a,b`. In one run `c` was a spare, and in another `a` was lent to another store, whose bans must not reach `b`. To obey them in both was K890.

## How it ended

The argument is about deleting. Hiding is right in both of its runs, so [a list's nodes now hide what another list's bans name](../foreign-bans.md), and the guess about "most nodes" is gone.
The test is in tests/tenants/test_foreign_bans.py. If no node with the ban is in reach, or it has been emptied, what is left is [K6](K6-retirements-missed-or-forgotten.md).
