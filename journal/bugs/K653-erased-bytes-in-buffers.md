# K653: erased bytes stay in a node's buffers
State: Open

Found by an independent test of tenants. About 8 KB were found in its memory, outside the arena.

**Cause.** Nothing cleared the buffers that slices pass through.

**Fix.** A wipe clears the loop's inbox. Buffers for small answers, discarded slices and tags are cleared after each use. Not covered, and not tested: freed copies of answers that a full socket held up, and of what a drive's wipe has read.

**Test.** tests/tenants/test_wipes_under_faults.py.

**Cost.** Small answers are overwritten once. Not measured.
