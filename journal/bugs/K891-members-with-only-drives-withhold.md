# K891: members with drives and no data directory withhold their blocks after a plain restart

State: Fixed

Found by an independent test of the fix of K6. With one node dead and the others restarted, 40 of 40 chains missed.

**Cause.** Such a node had no log file that could have a seal.

**Fix.** It keeps one in the cache folder, under its id. A node in a new container has lost that too, and goes by [the seals on its drives](K900-restored-drive-in-new-container.md).

**Test.** tests/membership/test_restored_with_etcd.py and tests/faults/test_restored_machines.py.

**Cost.** One more sync for each addition to the log.
