# K686: after an erasure and a longer list, two copies are confirmed with one
State: Fixed

Found by an independent test of the operator's tools. With one rack killed, 12 of 40 chains missed.

**Cause.** The new nodes knew no erasure, and gave writes an era that the old ones took for erased.

**Fix.** When a node is first told a list that has at least half of an earlier one's addresses, it adds its erasures to that list's log.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** What the tenant stores on a new node before any old one has been called is erased.
