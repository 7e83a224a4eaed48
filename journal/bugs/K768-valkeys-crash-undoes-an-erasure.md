# K768: A crash of Valkey undid an erasure that had been confirmed

State: Fixed

**Found by** an independent test of the operator's tools. All 20 erased chains hit after the server had started from its latest snapshot.

**Cause.** Loading a library was taken for saving it.

**Fix.** `retire` and `erase` wait for the append-only file and the replicas. A server that has only snapshots is made to write one.

**Test.** [test_lasting_bans.py](../../tests/valkey/test_lasting_bans.py), seen to fail without the fix.

**Cost.** The commands take as long as a snapshot, replace the last one, and need `+bgsave +waitaof`. Where `BGSAVE` is forbidden and snapshots exist, they ban but exit with 1.
