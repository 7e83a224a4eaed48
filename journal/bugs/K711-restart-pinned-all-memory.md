# K711: After a restart without its drive, retention pinned all of a node's memory

State: Fixed

**Found by** an independent test of the disk tier. 0 of 80 new blocks were stored.

**Cause.** A start pinned every retained block of the ledger, also those that a drive had taken over.

**Fix.** The ledger marks those. A start pins only the others at once. It then pins the marked ones that no drive has, up to 80% of memory.

**Test.** `tests/disk/test_promises.py`.

**Cost.** A ledger record is written again when a drive takes over. The mark lies in bytes that 0.10 does not read. A ledger of 0.10 has no marks, so
its first start still pins everything.
