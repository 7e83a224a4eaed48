# K132: a Valkey server lost all its blocks an hour after a backup

**Found by.** An independent test of Valkey as the store.

**How it showed.** After `valkey-cli --rdb` and a restart or `CONFIG RESETSTAT`, all blocks became `absent`
when the replication backlog expired.

**Cause.** Valkey changes its replication id when it frees the backlog. The library took that for a promotion
unless its count of `SYNC` was above zero.

**Fix.** A new id is harmless if the backlog has just gone, no command of replication has run, and the server
has no second id, which a promotion would leave.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** None.
