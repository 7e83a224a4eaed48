# K762: listed nodes that restart while no replica runs repair no copy
State: Fixed

Found by an independent test of the first fixes. Replacing two racks in turn lost 100 of 300 blocks, with `short_blocks` at 0.

**Cause.** A node had its list only in memory.

**Fix.** It saves the list (K626), and follows it from its start.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** None.
