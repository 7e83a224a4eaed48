# K339: `kvpact check` lets a join or drain excuse every later miss

**Fixed.** Found by an independent review of the checkers.

**How it shows.** A record passes in which a block that was stored before a join misses 50 s after it.

**Cause.** The excuse is older than the copies of [K187](K187-ranges-move-empty.md). A history does not say which ranges moved, or when their
copies ended. No time can stand in for that, since a copy takes as long as its bytes need.

**How it ended.** Ranks now read through to a range's earlier holders, so a handover may hide no block at any time, and the checker needs no
table of handovers. No change of the map excuses a miss ([recording-exact-keys.md](../recording-exact-keys.md)).

**Test.** `tests/harness/test_excuses.py::test_no_change_of_the_map_excuses_a_miss`.
