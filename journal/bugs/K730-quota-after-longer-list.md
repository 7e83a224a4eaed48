# K730: after a list grows, the new nodes keep no quota
State: Fixed

Found by an independent test of the operator's tools. Status showed a quota of 4 MiB for a tenant with 22.9 MiB.

**Cause.** The old nodes obeyed the old list's entry, and passed it to nobody.

**Fix.** As K686. New nodes get the same part as the old ones, so the quota that status shows, and that is kept, grows with the list. A list that was last used under 0.10 is not known to its nodes, so set the quota again.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** None.
