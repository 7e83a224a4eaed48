# K749: `quota` and `upgrade` succeed with part of a fixed list
State: Fixed

It was a known issue. The other nodes heard nothing.

**Cause.** Only `erase` and `retire` asked the nodes about their lists.

**Fix.** All commands make the check of K626.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** As K626.
