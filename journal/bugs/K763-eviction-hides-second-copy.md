# K763: An owner that has evicted a block hides its second copy

State: Fixed

Found by an independent check of clients' records under faults. After a drive died, a third of the blocks with two copies missed, though
their seconds had them.

**Cause.** Readers went on only while the owner was away or refilling.

**Fix.** They also go on if the owner says that the block was evicted or lost, and its tenant has pairs. An exact key always goes on. A
match does only while the owner remembers the eviction.

**Test.** `tests/simulated/test_finding_copies.py`.

**Cost.** Such misses ask two to four more nodes. The log has up to 4,096 more entries.
