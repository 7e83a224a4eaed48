# K113: a paused replica reported stored for writes that the node had dropped

**Found by.** A review of the design, and an independent test of the core.

**How it showed.** A replica was paused for 17 s between a complete write and its vote. It reported `stored`, and the
blocks missed.

**Cause.** The node dropped a complete write, and the one before it, after 15 s of silence.

**Fix.** That of [K9](K9-killed-node-loses-stored-writes.md): no timer drops a complete write.

**Test.** `tests/store/test_doubts.py`, the cases with silence.

**Cost.** As for K9.
