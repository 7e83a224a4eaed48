# K688: A match names the write that is not retained

State: Fixed

Found by an independent check of clients' records under faults. 9 of 20 reloads missed as `evicted`.

**Cause.** As for [K687](K687-match-names-single-write.md).

**Fix.** As there.

**Test.** `tests/simulated/test_finding_copies.py`.

**Cost.** None.
