# K635: An earlier expiry misses a second copy while its owner refills

State: Fixed

Found by an independent check of clients' records under faults. The offload stored a new write, and the old one came back with its day.

**Cause.** Only the offload's own node was given the time.

**Fix.** As for [K627](K627-expiry-misses-second-write.md), also for blocks that end as `stored`.

**Test.** `tests/simulated/test_unheard_nodes.py`.

**Cost.** As there.
