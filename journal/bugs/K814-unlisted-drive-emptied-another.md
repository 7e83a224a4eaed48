# K814: A drive that could not be trimmed yet cost a tenant all its blocks on the others

State: Fixed

**Found by** an independent test of the fixes. 80 of the newest 128 were lost, after one list was unreadable for 4 s.

**Cause.** The fix of K676 left that drive out of the trimming, but still counted its blocks.

**Fix.** Only the drives that are being trimmed count. A lost drive does not.

**Test.** `tests/disk/test_room.py`.

**Cost.** A tenant is over its quota until that drive is listed.
