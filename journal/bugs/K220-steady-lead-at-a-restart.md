# K220: a caller's steady lead counted as a pause at each restart

**Found by.** An independent test of the operator's tools.

**How it showed.** With one replica's clock 4 s ahead, a restart of 3 s behind a proxy lost all plain keys.

**Cause.** Each process began from its own date, so the old lead was new again, and came off a term that was half used.

**Fix.** A node with a directory leaves the greatest lead to its next process ([K5](K5-clock-lost-time.md)).

**Test.** `tests/faults/test_snapshots.py`.

**Cost.** One more small file in `/dev/shm`.
