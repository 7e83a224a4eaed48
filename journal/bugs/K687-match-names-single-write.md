# K687: A match names a chat's other write, which has one copy

State: Fixed

Found by an independent check of clients' records under faults. After a rack's loss, 6 of 40 reloads by such keys missed.

**Cause.** The match chose between writes by a hash.

**Fix.** It takes the write with two copies, then the retained one.

**Test.** `tests/simulated/test_finding_copies.py`.

**Cost.** None.
