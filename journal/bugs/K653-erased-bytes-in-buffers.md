# K653: erased bytes stay in a node's buffers
State: Open

Found by an independent test of tenants. About 8 KB were found in its memory, outside the arena.

**Cause.** Nothing cleared the buffers that slices pass through.

**Fix.** A wipe clears the loop's inbox. Buffers for small answers, discarded slices and tags are cleared after each use. So are the copies of answers that a full socket held up, and a drive's wipe copies nothing that it reads.

**What remains.** A drive's threads can keep about 8 bytes each on their stacks, probably from saved registers. No file has them, and none is served. Ending those threads at each wipe is left to try.

**Test.** tests/tenants/test_wipes_under_faults.py. The case with a drive is expected to fail, and did in 5 of 6 runs.

**Cost.** Small answers are overwritten once. Not measured.
