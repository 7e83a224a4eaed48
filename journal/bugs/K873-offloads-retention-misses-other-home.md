# K873: An offload's retention misses a shared prompt's other home

State: Open

Found by an independent test of retention. An offload ended as `hit` and retained, and exact keys that an earlier match had given for that write later missed as `evicted`.

**Cause.** An offload or a lookup retained only the place that its keys name.

**Fix, in part.** An executor remembers the last 4,096 places at which its walks found one lane twice, and retains the copies there too. A key does not name
its run's head, so a replica that has never matched the prompt retains only the copy that its keys name. That case is expected to fail.

**Left to try.** A node that has given or taken such a copy could name the other place in its answer.

**Test.** `tests/simulated/test_retention_at_both_homes.py`.

**Cost.** One more request, and retention's room at both homes.
