# K701: an old erasure that is brought back to an emptied store takes newer blocks
State: Fixed

Found by an independent test of tenants. All nodes and replicas of a fixed list had lost the log. A machine that remembered an erasure then had blocks erased that were stored after it.

**Cause.** A write gets the last era that its node knows, which is 0 again.

**Fix.** Eras are dates, so one entry begins an era for all tenants, a second before a node's start. A node adds it before a tenant's first write, if its log has none or it is [withholding its blocks](K6-retirements-missed-or-forgotten.md).
A rank adds a later one if it finds that no node's log is unbroken. `erase` exceeds it, since it asks each node for its era.

An erasure that was lost still takes newer blocks if its date is not two seconds before that start. So does one in an emptied store of which the rank does not read every node, if the rank's machine has the old store's entry but not the erasure.

**Test.** tests/faults/test_restored_machines.py.

**Cost.** A few entries for each time that all nodes have rebooted. It needs a finished upgrade.
