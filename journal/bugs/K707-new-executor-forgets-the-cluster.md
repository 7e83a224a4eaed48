# K707: After a scale-in, a replaced executor never finds the Valkey cluster

State: Fixed

**Found by** an independent test of Valkey. It still refused all work 20 s later.

**Cause.** An executor started from the seeds alone.

**Fix.** Executors note the members in the machine's cache folder, as they do for a store in etcd. While no seed has any hash slot to name, a new one asks those.
A member counts only under its noted name, since its address may have gone to another cluster.

**Test.** [test_departures.py](../../tests/valkey/test_departures.py).

**Cost.** One small file. It needs a cache folder that can be written.
