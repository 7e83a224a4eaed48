# K1296: A smaller `--capacity` with an emptied drive drops the retained blocks first

State: Fixed

**Found by** an independent test. None of 40 retained chains was left, and 128 others were.

**Cause.** A block whose retention a drive had taken over counted as not retained, before anyone knew whether that drive still had it.

**Fix.** Such blocks come after those that memory retains, and before all others. They do not count towards the 80% at which a start is refused.

**Test.** `test_a_retention_that_a_drive_had_taken_over_still_comes_first` in [test_resizing.py](../../tests/store/test_resizing.py).

**Cost.** If the drive does have them, they may push out newer blocks that it has declined.
