# K1192: A stale or unwritable note sets the timer back

State: Fixed

**Found by** an independent test on real processes. After a drive had returned, or a full one had missed a day's notes, old retentions jammed a drive, 320 new blocks were lost, and expired bytes stayed for hours.

**Cause.** The last drive won, however old its notes, and each note needed a new file.

**Fix.** The latest place wins, and the clock note is rewritten in place. See [the design](../timer-notes.md).

**Test.** [test_timer.py](../../tests/retention/test_timer.py). Two of three scripts pass. In the third no expired byte stays either, but it also wants each of two drives to take a quarter of the writes. The first takes a fifth, in the script's control too.
