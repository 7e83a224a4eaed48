# K821: a slow drive hides the note of the clock, and expired blocks hit
State: Fixed

Found by an independent test of the fix of K638.

**Cause.** The note was only in the folders.

**Fix.** The cache folder has it too.

**Test.** tests/retention/test_stepped_dates.py.

**Cost.** None.

The test was seen to fail when the cache folder gets no note.
