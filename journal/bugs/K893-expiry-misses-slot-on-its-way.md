# K893: An earlier expiry misses a write on its way to a new Valkey server

State: Fixed

**Found by** an independent test of the fixes. A reshard was held up after `MIGRATE`, and 7 of 7 chains were served after a confirmed expiry.

**Cause.** A server with no hash slot is not asked, but may hold keys already.

**Fix.** A server that is sending a slot to such a one confirms nothing, so hits fail and new blocks leave a debt.

**Test.** test_every_write.py.

**Cost.** That server counts as away for expiries until the first slot has arrived.
