# K1315: A whole log that was read while its node saved a ban is never read again

State: Fixed

**Found by** an independent reading of [the new rule](../whole-logs-and-old-writes.md). No run has shown it.

**Cause.** A node does not say that its log is whole while a ban is on its way to its drives. The rank kept that reading, so with another node away it did not vouch until a new link opened.

**Fix.** A rank reads such a log again when its node announces a ban.

**Test.** [test_log_exchange.py](../../tests/transfer/test_log_exchange.py), with stand-ins for the other side.
