# K942: a node that left a list and was emptied is refilled, and later serves erased blocks

State: Fixed

Found by an independent test of the operator's tools. `b` left `a,b` for a spare, and was emptied and started. Within 10 s `a` had given it all its second copies again.
`erase --gone` on `a,c` exited with 0, and back on `a,b` 30 of 30 erased prompts hit.

**Cause.** A node went on repairing the copies of a replaced list, until it restarted.

**Fix.** It gives no copies to a node that only replaced lists name. Repair goes on as soon as replicas name it again.
At first it also told that node that it owed it none. An independent test showed that blocks then missed on its return, so it is still told what it lacks.

**Test.** tests/tenants/test_changed_lists.py, where both cases fail without the fix, and the last test of tests/store/test_refilling.py.

**Cost.** [K952](K952-idle-list-is-not-repaired.md), which is open.

Nodes that have left do not know it, so two of them still refill each other, and one may be refilled by a node that has forgotten its lists. That is [K867](K867-forgotten-node-misses-bans.md).
The manual now says to keep them stopped until they return.

## How it ended

That fix is deleted, with its cost. The node is refilled, and [hides the erased blocks](../foreign-bans.md) when it returns. `--gone` names it if it runs and has blocks.
