# K826: A Valkey replica's own snapshot can undo an erasure

State: Fixed

**Found by** an independent test of the fixes. After a failover and then a crash of the new primary, all 20 erased chains hit.

**Cause.** K768's fix renewed only the primaries' files. A replica has one from its last full synchronisation.

**Fix.** `erase` and `retire` dial each replica, and each replica of those, and have it renew its snapshot once it has the ban. `WAITAOF` now counts the replicas that have an append-only file.
Valkey reports no sync for a replica's replica, and a lone server does not know a replica that is disconnected.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py).

**Cost.** The commands must reach every replica, and exit with 1 otherwise. Each replica that has a snapshot forks once.
