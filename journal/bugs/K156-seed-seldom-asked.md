# K156: a Valkey cluster that was replaced behind its address was found only after a minute

**Found by.** An independent test of Valkey as the store.

**How it showed.** With 12 servers back at new addresses, a running replica stored again after 46 to 61 s.

**Cause.** Each rank asked one address at a time, drawn from all the dead servers and the seeds.

**Fix.** While no server answers, each round asks the seeds first, and then one of the servers.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** None.
