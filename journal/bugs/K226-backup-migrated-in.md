# K226: keys that were migrated in from a Valkey cluster's backup were served

**Found by** an independent test of Valkey as the store.

**How it showed.** 99 of 99 blocks reloaded as the write that a newer one had replaced.

**Cause.** A cluster's `MIGRATE` arrives as `RESTORE-ASKING`, as in any reshard, and a file did not count as a copy. So
its labels stayed valid.

**Fix.** A fork, a `SAVE` or an append-only file counts as a copy, so a slot is relabelled before its next plain write
or drop. Ending the era at `RESTORE-ASKING` would lose the blocks at every reshard by key. The labels of earlier
releases end at the upgrade.

**Test.** `tests/valkey/test_moves.py`.

**Cost.** One more `INFO` in each call that completes a plain write. After each snapshot, the first such write in a slot
touches all its keys. With an append-only file, every one does. Not measured.
