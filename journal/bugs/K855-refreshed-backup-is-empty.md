# K855: a backup that is brought up to date by file times restores an empty node

State: Fixed

An independent test of the operator's tools found it. After a second `cp -au`, 0 of 80 chains hit.

**Cause.** A write to a mapped page need not change its file's time, so the copy kept an old digest.

**Fix.** If the digest has changed, the node gives the three mapped files a new time: at each sweep, and while it stops.

**Test.** `tests/store/test_file_times.py`

**Cost.** Three system calls a sweep. What a killed node changed after its last sweep is dated only at its next start.
