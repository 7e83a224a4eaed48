# K333: a lone Valkey server served replaced writes that came back by `RESTORE-ASKING`

**Found by** an independent test of the Valkey changes.

**How it showed.** 100 of 100 did, from a spare with a cluster's settings.

**Cause.** Only `RESTORE` was counted.

**Fix.** A server that stands alone counts both. For a cluster, see [K226](K226-backup-migrated-in.md).

**Test.** `tests/valkey/test_moves.py`.

**Cost.** None was seen.
