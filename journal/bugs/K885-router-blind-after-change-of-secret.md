# K885: On Valkey, a router with the old secret finds no new block

State: Fixed

**Found by** an independent test of the fixes. The manual's steps for a change of secret name only replicas.

**Cause.** K747's fix made peeks pass over the writes of unknown secrets too.

**Fix.** A peek counts the writes of any secret, as it did before.

**Test.** [test_protection.py](../../tests/valkey/test_protection.py).

**Cost.** None.
