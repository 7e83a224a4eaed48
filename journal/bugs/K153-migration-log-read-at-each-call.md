# K153: a Valkey server stayed 30 times slower after many migrations

**Found by.** An independent test of Valkey as the store.

**How it showed.** After 600 atomic migrations a call took 3 to 4 ms on their source and target, and 0.11 ms
elsewhere.

**Cause.** Every call read and parsed Valkey's whole log of migrations.

**Fix.** The log is read only while a migration runs, or when the count of `MIGRATESLOTS` or `SYNCSLOTS`, or
another sign of a move, has changed.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** None.
