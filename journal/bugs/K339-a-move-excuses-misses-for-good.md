# K339: `kvpact check` lets a join or drain excuse every later miss

**Open.** Found by an independent review of the checkers.

**How it shows.** A record passes in which a block that was stored before a join misses 50 s after it.

**Cause.** The excuse is older than the copies of [K187](K187-ranges-move-empty.md). A history does not say which ranges moved, or when their
copies ended. No time can stand in for that, since a copy takes as long as its bytes need.

**Not built.** The history would need a table of handovers, and so a new format. `tests/membership/test_handover.py` checks the copies
themselves, on real nodes and in a simulation.

**Test.** `tests/harness/test_excuses.py`, expected to fail.
