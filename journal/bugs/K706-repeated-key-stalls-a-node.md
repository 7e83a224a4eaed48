# K706: an offload that repeats one key 4,096 times stops its node for 10 to 48 s
State: Fixed

Found by an independent test of the core. Other replicas took the node for sick.

**Cause.** Each repeat was published by itself, and each queued all earlier ones for eviction again.

**Fix.** Only the last eight parts of a verdict queue their chain again. The searches among a block's writes in doubt are still quadratic: in the index alone, on a busy machine,
that offload takes under 2 s over all its batches, and its verdict up to 0.6 s. Staging a repeated key only once would end that.

**Test.** tests/store/test_repeated_keys.py.

**Cost.** None.
