# K884: On Valkey, a block's second write is lost when the first expires

State: Fixed

**Found by** an independent test of the fixes. After a change of secret, all 20 chains missed 4 s into their 10 s.

**Cause.** K747's fix stored the new write as a spare, which is found only through the first write's key.

**Fix.** Of two writes with different secrets, the one that lasts longer comes first.

**Test.** [test_protection.py](../../tests/valkey/test_protection.py).

**Cost.** None.
