# K889: an unrelated list's quota spreads through a node with no folders

State: Fixed

An independent test of K854's fix found it.

**Cause.** Such a node keeps its logs across a restart, but not its lists, so each log seemed to be from 0.10.

**Fix.** Only a node that keeps its lists concludes that.

**Test.** `tests/tenants/test_inheriting_lists.py`

**Cost.** A node that was in two lists under 0.10 still cannot tell them apart, and gives each the other's quotas.

The test was seen to fail when every node draws that conclusion.
