# K784: An erasure made a full Valkey server evict its newest blocks

State: Fixed

**Found by** an independent test of the operator's tools. 7 of the 20 newest chains of other tenants went.

**Cause.** The sweep's reads counted as uses of every key.

**Fix.** It runs with `CLIENT NO-TOUCH`.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** The commands' user needs `+client|no-touch` for that.
