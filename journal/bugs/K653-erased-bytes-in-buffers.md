# K653: erased bytes stay in a node's buffers
State: Fixed

Found by an independent test of tenants. About 8 KB were found in its memory, outside the arena.

**Cause.** Nothing cleared the buffers that slices pass through.

**Fix.** A wipe clears the loop's inbox. Buffers for small answers, discarded slices and tags are cleared after each use. So are the copies of answers that a full socket held up, and a drive's wipe copies nothing that it reads.

A drive's threads still kept about 8 bytes each on their stacks. Each now zeroes 64 KiB of its stack after every call.

**Test.** tests/tenants/test_wipes_under_faults.py.

**Cost.** Small answers are overwritten once, and 64 KiB for each call on a drive. Not measured.
