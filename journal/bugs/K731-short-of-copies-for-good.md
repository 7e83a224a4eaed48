# K731: after a list changes, blocks count as short of a copy for good
State: Fixed

Found by an independent test of the operator's tools. `short_blocks` stayed at 160 with all nodes well.

**Cause.** A node counted for every list that it had served.

**Fix.** It leaves out lists that have been replaced (K626).

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** None.
