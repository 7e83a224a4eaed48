# K766: A match's retention misses the keys of earlier matches

State: Fixed

Found by an independent check of clients' records under faults. Exact keys of a shared prompt's other home missed as `evicted`.

**Cause.** Only the home that this match named was retained.

**Fix.** A match retains every original that it has found.

**Test.** `tests/simulated/test_finding_copies.py`.

**Cost.** A shared prompt takes room for retention at both homes.
