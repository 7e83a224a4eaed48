# K845: after an erasure and a list that is spelled anew, two copies are confirmed with one

State: Fixed

An independent test of the operator's tools found it. With one rack killed, 12 of 40 chains missed.

**Cause.** K686's fix gave eras only to a list that shared half of an earlier one's addresses, while a node obeys the eras of all its lists.

**Fix.** Every list that a node is told gets the eras that it lacks. They erase nothing.

**Test.** `tests/tenants/test_inheriting_lists.py`

**Cost.** One entry for each erased tenant, in each new list's log.
