# K357: with `cluster-replica-no-failover yes`, a scale-in lost the moved blocks

**Found by** an independent test of Valkey as the store.

**How it showed.** All were absent if `del-node` came at once.

**Cause.** The library noted the addresses of members whose only flag is `master`. That setting adds `nofailover`.

**Fix.** It notes those too.

**Test.** `tests/valkey/test_departures.py`.

**Cost.** None.
