# K567: A stand-in's second copy may never hear its verdict

State: Open

**Found by** the simulation. If an executor dies after a stand-in node took the second copy, that copy may never be served, and takes room until it is evicted.

**Cause.** [Its design entry](../many-seeds.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_found_by_seeds.py](../../tests/simulated/test_found_by_seeds.py), expected to fail.
