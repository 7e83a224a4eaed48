# K577: Second copies are sent in vain to a node whose quota is full

State: Open

**Found by** the simulation. If a tenant's retained blocks fill its quota on a node, other nodes send it the second copies that it lacks twice a second, in vain.

**Cause.** [Its design entry](../many-seeds.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_found_by_seeds.py](../../tests/simulated/test_found_by_seeds.py), expected to fail.
