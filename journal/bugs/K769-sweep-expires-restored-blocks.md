# K769: An erasure on Valkey deleted other tenants' restored blocks

State: Fixed

**Found by** an independent test of the operator's tools. Blocks that had been restored with no life went 60 s later.

**Cause.** The sweep gave a staging life to every key that had none.

**Fix.** Only incomplete writes get one.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** None.
