# K777: With several racks silent, a reload takes 3 s

State: Fixed

Found by an independent check of clients' records under faults. Two racks of four were paused at one instant.

**Cause.** A read found out one silent node after another, and added a candidate for each that failed.

**Fix.** After 0.3 s of silence, the executor probes all nodes to which that node's reads may go on. A read's list of seconds is fixed for
each map.

**Test.** `tests/simulated/test_finding_copies.py`. It failed with the probes alone, but passes on the old code too. Only the finder's
script showed the bug.

**Cost.** A few pings.
