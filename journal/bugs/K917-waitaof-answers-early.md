# K917: On Valkey, an erasure is confirmed before the append-only file is synced

State: Fixed

**Found by** a load on K860's fix, whose calls took 30 ms where they should have waited for a sync. A power cut within a second could have undone a ban or an earlier expiry.

**Cause.** With `appendfsync everysec`, Valkey 9.1 answers `WAITAOF` whenever no sync is under way. Redis fixed that in its pull request 13793.

**Fix.** After `WAITAOF`, kvpact waits out the second in which the next sync is due, and then until `INFO` shows none under way. Commands do so on each Valkey replica too.

**Test.** test_lasting_expiries.py watches the thread that syncs. No power was cut.

**Cost.** A second for each server that has such a file, also with `appendfsync always`, which `INFO` does not show.
