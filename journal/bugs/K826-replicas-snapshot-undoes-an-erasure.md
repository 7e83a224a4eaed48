# K826: A Valkey replica's own snapshot can undo an erasure

State: Open

**Found by** an independent test of the fixes. After a failover and then a crash of the new primary, all 20 erased chains hit. Ranks on a machine that knows the ban bring it back.

**Cause.** K768's fix renews only the primaries' files. A replica has one from its last full synchronisation.

**Fix.** None tried. The command could dial each replica, and have it renew its file too.

**Test.** Its script runs in [test_scripts.py](../../tests/known_bugs/test_scripts.py), and is expected to fail.

**Cost.** None so far.
