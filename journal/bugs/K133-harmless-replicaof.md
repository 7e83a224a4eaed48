# K133: a backup had a Valkey server emptied and refused after a harmless `REPLICAOF NO ONE`

**Found by.** An independent test of Valkey as the store.

**How it showed.** A lone primary was sent `REPLICAOF NO ONE`, and later backed up. All work was refused for
an hour.

**Cause.** The command's count and the backup's backlog together looked like a promotion.

**Fix.** Those commands count only on a server that has a second replication id, as a promoted one does.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** None.

**An independent test of the fix** found it again after a restart from a snapshot, which leaves a second id.
That id now counts only if it has appeared since the last `REPLICAOF`.
