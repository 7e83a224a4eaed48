# K824: An erasure did not wait for Valkey's append-only file

State: Fixed

**Found by** an independent test of the fixes. After a slow sync and a kill, all 20 erased chains hit.

**Cause.** K768's fix sent `WAITAOF` on a connection that had written nothing.

**Fix.** That connection first loads a small library.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** With `appendfsync no`, the commands ban but exit with 1.
