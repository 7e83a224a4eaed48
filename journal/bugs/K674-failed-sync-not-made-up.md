# K674: The blocks of a failed sync were never written again

State: Fixed

**Found by** an independent test of the disk tier. 0 of 64 hit after SIGTERM, 15 s later.

**Cause.** Memory noted them as on disk at the append, and never heard of the failure.

**Fix.** Whatever a fault takes off a drive's index goes to `Tier._note_loss`, which writes it again, and pins it if it is retained.

**Test.** `tests/disk/test_promises.py`.

**Cost.** None.
