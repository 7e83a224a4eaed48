# K233: relabelling Valkey's slots failed offloads as `rival_write`

**Found by** an independent test of Valkey as the store.

**How it showed.** With 100 keys a slot, up to 151 of 1,024 new keys failed after one slot had moved. A move of 1.8
million keys took 15 s to be served.

**Cause.** A call that had used up its time for relabelling answered as for a rival, for whom a writer waits only 0.2 s.

**Fix.** It has an answer of its own, on which the writer asks on. For the long move, see
[K231](K231-slot-moved-twice.md).

**What is left.** In one run of four, on busy cores, 34 of 64 blocks failed as `node_unhealthy` while 320,000 keys were
relabelled. Perhaps that work does not count as progress. It was not traced.

**Test.** `tests/valkey/test_upkeep.py`, expected to fail now and then.

**Cost.** Such an offload takes 0.4 s in place of 0.05 s (*once*).
