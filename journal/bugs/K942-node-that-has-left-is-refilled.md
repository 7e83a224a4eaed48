# K942: a node that left a list and was emptied is refilled, and later serves erased blocks

State: Fixed

Found by an independent test of the operator's tools. `b` left `a,b` for a spare, and was emptied and started. Within 10 s `a` had given it all its second copies again.
`erase --gone` on `a,c` exited with 0, and back on `a,b` 30 of 30 erased prompts hit.

**Cause.** A node went on repairing the copies of a replaced list, until it restarted.

**Fix.** It gives no copies to a node that only replaced lists name, and tells that node that it owes it none. Repair goes on as soon as replicas name it again.

**Test.** tests/tenants/test_changed_lists.py. Both cases fail without the fix.

**Cost.** While one list's replicas have no link open and another's have, a node that only the first names is not refilled. A node cannot tell that from a change of lists.

Nodes that have left do not know it, so two of them still refill each other, and one may be refilled by a node that has forgotten its lists. That is [K867](K867-forgotten-node-misses-bans.md).
The manual now says to keep them stopped until they return.
