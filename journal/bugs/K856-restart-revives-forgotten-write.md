# K856: A restart revives a write that a drive had forgotten

State: Fixed

Found by an independent test of quotas with expiry. A quota evicted a chat from the drive, it was stored again and given 2 s, and after a restart it hit.

**Cause.** A drive only forgets the blocks that a quota evicts or that are handed over, and a start lists them again. The search for writes to shorten did not see them.

**Fix.** The index keeps the id, stamp, tenant and expiry of each write that it drops, until its region is overwritten. That search includes them.
No call reaches a node that has been drained, so that marks all blocks on its drives as void when it leaves.

**Test.** `tests/simulated/test_absences.py`, and `tests/membership/test_owed_expiries.py` for `drain --undo`.

**Cost.** Memory for each such write, and an entry in the log if it is shortened. A node that was only cut off, and learns that it was given up with `drain --gone`, loses the blocks on its drives.
