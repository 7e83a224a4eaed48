# K677: One renewal stopped a full, healthy drive from taking any block

State: Fixed

**Found by** an independent test of the disk tier. 0 of 64 later blocks reached the drive.

**Cause.** A renewal could spare the last free region, and retained blocks need one to be carried into.

**Fix.** A renewal spares a region only if room for three stays free. Otherwise memory retains the block, or it is reported as not retained.

**Test.** `tests/disk/test_room.py`.

**Cost.** Such refusals, on a drive with retained blocks in nearly all regions.
