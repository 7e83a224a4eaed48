# K685: Matches miss a copy in the rack of its dead owner

State: Fixed

Found by an independent check of clients' records under faults. After a node and then the other rack were lost, 22 of 40 matches were whole.

**Cause.** Walks left out the silent owner's whole rack, and reads did not.

**Fix.** `Seconds.to_read` gives one list to both.

**Test.** `tests/simulated/test_finding_copies.py`.

**Cost.** Up to two more questions while an owner is away.
