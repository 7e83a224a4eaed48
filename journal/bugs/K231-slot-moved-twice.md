# K231: a Valkey slot that moved on before it was taken lost its blocks

**Found by** an independent test of Valkey as the store.

**How it showed.** 400,000 keys moved, and 0.5 s later moved back. Four fifths were absent.

**Cause.** Taking a slot relabelled its keys, 5,000 in a call, and skipped a slot that was leaving again.

**Fix.** Since [K226](K226-backup-migrated-in.md), no outdated key bears a label, not even in a file. So the taker keeps
the label as it is, for all slots in one call, whether or not it still owns them.

**Test.** `tests/valkey/test_migration_model.py`.

**Cost.** The first write in each moved slot does the relabelling.
