# K866: a node that does not answer the check of a list counts as having passed it

State: Fixed

Found by a review of cli/revoking.py. A node that was silent at both checks, and answered in between, confirmed a ban for a part of its list.

**Cause.** Only an objection counted.

**Fix.** A node confirms only if it has answered the check, or is of 0.9, which has none. The other answers there were read too: each needs its own type, and no code.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** None.
