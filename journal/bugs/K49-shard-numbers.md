# K49: Replicas with different `shard` numbers read each other's slices

**Found by** an independent test of the client.

**How it showed.** Two replicas with shards (0, 1) and (2, 3), as two pipeline stages would give, had one
identity. A rank with `shard=2` got a hit with the bytes of shard 0.

**Cause.** The layout renumbered the shards by their order, and the identity held only the result.

**Fix.** The identity holds the numbers as given. Numberings that start at 0 and have no gap, which include
the default and both adapters', keep the identity that they had.

**Test.** `tests/client/test_shard_numbers.py`.

**Cost.** Replicas with other numberings start with no blocks. What they stored earlier lies under the identity
of the gapless numbering and cannot be told from its blocks, so a store that served both needs a new generation.
