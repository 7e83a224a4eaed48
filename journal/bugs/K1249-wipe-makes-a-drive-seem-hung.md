# K1249: A wipe makes a slow drive seem hung

State: Fixed

**Found by** an independent test. At 10 ms a call, the log said `writes hang`, and 0 of 35 renewals were retained.

**Cause.** A step was bounded by bytes, and made up to 256 calls.

**Fix.** A step begins at 1 MiB, and is then sized to take 0.1 to 0.2 s, by how long the last took.

**Test.** `test_a_wipe_does_not_make_a_drive_with_slow_calls_seem_hung` in [test_background.py](../../tests/disk/test_background.py).

**Cost.** A slow drive syncs more often during a wipe.
