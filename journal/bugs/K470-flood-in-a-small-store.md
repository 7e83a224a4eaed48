# K470: A flood costs other tenants hits in a store that is far too small

State: Open

**Found by** a measurement of floods. The others keep only 88-93% of their hits.

**Cause.** [Its design entry](../tenant-fairness.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_floods.py](../../tests/tenants/test_floods.py), expected to fail.
