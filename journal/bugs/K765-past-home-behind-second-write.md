# K765: A match skips a past home behind a chat's second write

State: Fixed

Found by an independent check of clients' records under faults. After nodes got racks, it found 40 of 64 blocks.

**Cause.** It asked the past homes only of runs that held the last hit.

**Fix.** It asks those of every run that begins before the miss.

**Test.** `tests/simulated/test_finding_copies.py`.

**Cost.** More questions in stores whose homes have changed.
