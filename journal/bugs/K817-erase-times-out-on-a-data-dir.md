# K817: `erase` fails if a data directory takes over 19 s to read
State: Fixed

Found by an independent test of the fix of K647.

**Cause.** The node reported no progress while it checked the file.

**Fix.** The checked bytes count as progress.

**Test.** tests/tenants/test_wipes_under_faults.py, for the count alone.

**Cost.** None.

The test was seen to fail when the checked bytes are not counted. No test shows that the count reaches the command.
