# K822: a replica with a wrong list changes a quota
State: Fixed

Found by an independent test of the fix of K730.

**Cause.** Nodes divided the quota anew for each list that they were told.

**Fix.** A new list gets the very same entry.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** A quota's total grows and shrinks with the list, until it is set again.

The test was seen to fail when a new list gets a divided quota.
