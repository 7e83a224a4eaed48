# K815: Repeated reads of slow bad sectors kept a drive from writing

State: Fixed

**Found by** an independent test of the fixes. A kill lost 16 blocks that had been retained 5 to 13 s before.

**Cause.** The retries that came with the fix of K670 took turns with the writes.

**Fix.** They run beside the writes, and rest for at least as long as they took, up to a minute. Only the listing of what they found takes a turn, and
that reads nothing.

**Test.** `tests/disk/test_read_errors.py`.

**Cost.** One more thread for each drive.
