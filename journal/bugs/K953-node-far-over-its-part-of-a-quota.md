# K953: a node has six times its part of a quota a minute after a fault

State: Open

Seed 901899 of the simulation found it, and fails on 21eee361 too. None of those blocks is retained. Most are pairs, and the node is still sending copies.

**Cause.** Not traced. It may be a case of [K492](K492-quota-in-a-handover.md), where a node whose move is stuck keeps its former part. No fix was tried.

**Test.** A test in `tests/simulated/test_found_by_seeds.py` runs that seed. Since 0.12 the seed draws another run, which passes, so the test shows nothing now and is not strict.
