# K571: A miss is slow on lossy links after a node's start

State: Open

**Found by** the simulation. A node that has just started sends readers on to other nodes. A miss can then take 1.3 s, and give the reason `overloaded`.

**Cause.** [Its design entry](../many-seeds.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_found_by_seeds.py](../../tests/simulated/test_found_by_seeds.py), expected to fail.
