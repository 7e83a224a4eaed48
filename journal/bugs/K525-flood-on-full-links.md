# K525: A flood on full links turns other tenants' work away

State: Open

**Found by** a measurement of floods. Other tenants' work can be turned away, and their reloads are slower. In a fleet of 48 nodes they stored only 85% of their blocks. The test shows only a flood's first 2 s.

**Cause.** [Its design entry](../tenant-fairness.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** [test_flooded_links.py](../../tests/tenants/test_flooded_links.py), expected to fail.
