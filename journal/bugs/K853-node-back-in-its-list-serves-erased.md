# K853: a node that was out of a list during an erasure serves the blocks once it is back

State: Fixed

Found by an independent test of the operator's tools. A spare had stood in under another list, and the first list then returned.

**Cause, fix and cost.** As for [K844](K844-ban-enters-only-the-commands-list.md).

**Test.** tests/tenants/test_changed_lists.py.
