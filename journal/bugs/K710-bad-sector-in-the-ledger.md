# K710: a bad sector in the ledger kills the node at every start
State: Fixed

Found by an independent test of the disk tier. It died of SIGBUS, and logged nothing.

**Cause.** The ledger was read only through its mapping.

**Fix.** The node reads it first. If that fails four times in about 2 s, it starts without those blocks, and says why.

**Test.** tests/store/test_unreadable_data_dir.py.

**Cost.** None.
