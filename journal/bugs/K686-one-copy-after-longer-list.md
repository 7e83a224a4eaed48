# K686: after an erasure and a longer list, two copies are confirmed with one
State: Fixed

Found by an independent test of the operator's tools. With one rack killed, 12 of 40 chains missed.

**Cause.** The new nodes knew no erasure, and gave writes an era that the old ones took for erased.

**Fix.** When a node is first told a list that has at least half of an earlier one's addresses, it adds its tenants' eras to that list's log. A first fix added the erasures themselves, and a test of it showed that those took what the new nodes had stored meanwhile.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** A new kind of entry, 30, which 0.10 passes over. What the tenant stores on a new node before any old one has been called can have no second copy on an old node.
