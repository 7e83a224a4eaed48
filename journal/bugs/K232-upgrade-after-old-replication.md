# K232: an upgrade emptied and refused a Valkey server that once had a replica

**Found by** an independent test of Valkey as the store.

**How it showed.** It also took a backup within the hour. All 500 blocks were lost.

**Cause.** The new library did not know that the counted replication had ended, and took the backup's backlog for a
replica's.

**Fix.** If the old library accepts a write in the swap's own transaction, the counts so far are taken as ended.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** None was seen.
