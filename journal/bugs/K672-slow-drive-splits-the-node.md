# K672: a drive that is slow at boot is rejected as another node's
State: Fixed

Found by an independent test of the disk tier. A drive stalled for 4 s after a reboot. None of its blocks hit, and the next start failed.

**Cause.** The node made up an id, and saved it, while a drive was unread.

**Fix.** While a drive is unread and no other folder has an id, the node goes by a guess, and writes zeros for its id. The guess is the id that the cache folder remembers for that drive. A guess is noted beside them, so it lasts. Zeros yield to any real id.

**Test.** tests/disk/test_late_drives.py.

**Cost.** With nothing to guess from, a start waits up to 10 s for a hung drive. A wrong guess stays in the map as a dead node after the next restart, until `kvpact drain --gone`.
