# K813: after a list grows, an old erasure takes new blocks
State: Fixed

Found by an independent test of the fix of K686.

**Cause.** An old node that came late added its erasures to the new list's log, and 96 of 96 blocks on the new node went.

**Fix.** It adds only the era, as an entry that erases nothing.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** See K686.
