# K828: On a full Valkey server without `CONFIG`, an erasure deleted nothing

State: Fixed

**Found by** an independent test of the fixes. It exited with 1, and all 50 chains hit, if only 0.10 had used the server.

**Cause.** K783's fix loaded the library before any sweep had made room. And a missing `CONFIG` hid that the server was full.

**Fix.** The era is read from the saved log without the library. A missing `CONFIG` counts like a forbidden one.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** None.
