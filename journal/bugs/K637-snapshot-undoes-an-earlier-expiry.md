# K637: Valkey's restart from a snapshot undid an earlier expiry

State: Fixed

**Found by** an independent test of Valkey. Blocks that had been given 1 s were served again.

**Cause.** For most writes the earlier time was only a `PEXPIRE`.

**Fix.** Every write that would outlast the call's time gets an entry of the log, a block's second write too. New writes end a little early, as on nodes, so repeating an `expire_s` or counting down takes none.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** Valkey's log never drops an entry, so shortening blocks that had an expiry, or plain keys, now also uses up a tenant's room for good (K513).
