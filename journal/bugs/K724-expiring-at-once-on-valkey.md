# K724: On Valkey, `expire_s=0` always failed in a replica across machines

State: Fixed

**Found by** an independent test of Valkey. It ended as `incomplete_write` 10 times of 10.

**Cause.** The first executor's step deleted the key, so the second found none.

**Fix.** The library remembers which writes it has shortened, and answers all executors alike.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** None.
