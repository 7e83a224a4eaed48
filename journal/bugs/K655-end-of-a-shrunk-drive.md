# K655: erased bytes stay at the end of a drive that was shrunk
State: Fixed

Found by an independent test of tenants. A drive that was slow at the start was cut down to a new capacity, and kept old bytes after its last cell.

**Cause.** Only the first look at a drive checked its capacity.

**Fix.** Every opening does. A file with no label and another size is emptied first.

**Test.** tests/tenants/test_wipes_under_faults.py.

**Cost.** None.
