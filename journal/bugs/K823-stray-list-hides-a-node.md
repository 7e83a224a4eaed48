# K823: a stray replica lets `erase` succeed with part of a list
State: Fixed

Found by an independent test of the fix of K626.

**Cause.** Its list replaced the whole one while that one's replicas restarted.

**Fix.** A part of a list replaces it only after 10 minutes. A later list with other nodes still does so at once.

**Test.** tests/tenants/test_changed_lists.py.

**Cost.** After a list shrinks, commands are refused for 10 minutes.
