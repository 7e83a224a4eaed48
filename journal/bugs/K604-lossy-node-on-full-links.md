# K604: A lossy node is not told from healthy ones while all links are full

State: Open

**Found by** a scale model of a fleet. Replicas cannot tell it from the healthy ones, so it goes in and out of use. In one run, a rack that dropped half its packets left 73% of blocks hit on time, and a dead one 95%. Stop such nodes.

**Cause.** [Its design entry](../limits-at-scale.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_exams.py](../../tests/health/test_exams.py), expected to fail.
