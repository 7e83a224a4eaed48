# K233: relabelling Valkey's slots failed offloads as `rival_write`

**Found by** an independent test of Valkey as the store.

**How it showed.** With 100 keys a slot, up to 151 of 1,024 new keys failed after one slot had moved. A move of 1.8
million keys took 15 s to be served.

**Cause.** A call that had used up its time for relabelling answered as for a rival, for whom a writer waits only 0.2 s.

**Fix.** It has an answer of its own, on which the writer asks on. For the long move, see
[K231](K231-slot-moved-twice.md).

A relabelling of over 1.3 s still failed its offload as `node_unhealthy`. Its round trips carry only a few kB each, so the
link passed for one that trickles. Each such round trip now counts as progress at the least speed.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** Such an offload takes 0.4 s in place of 0.05 s (*once*).
