# K827: After `CONFIG RESETSTAT`, an erasure can overlook Valkey's snapshot

State: Fixed

**Found by** an independent test of the fixes. A crash then brought all 20 erased chains back.

**Cause.** K768's fix went by the count of saves, which that command zeroes. The time of the last save could not show one within 2 s of the start.

**Fix.** A server is spared the snapshot only if it proves that it has none. `CONFIG RESETSTAT` counts itself in the new statistics, so a reset always shows.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py).

**Cost.** After such a reset, a server that had no file is made to write one.
