# K868: On Valkey, an earlier expiry misses a write of the block at another place

State: Fixed

**Found by** an independent test of the core, on one healthy server. A system prompt expired, so a chat behind it was stored again elsewhere. An offload with `expire_s=1` ended as `hit`, and the older write was served later.

**Cause.** K627's fix left Valkey out: the time went only to the place in the call's key.

**Fix and cost.** Those of K835. Every server now looks for the block by name.

**Test.** test_every_write.py.
