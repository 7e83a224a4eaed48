# K918: a node with more memory is given more than its drives hold

State: Open

Found by an independent test of moves. A roll to three times the memory lost 62 of 960 unretained chains, though the store's drives were 62% full.

**Cause.** Shares follow `--capacity` alone, and a taker that has nothing to give evicts.

**Left to try.** No fix was built. Shares could follow the larger of memory and drives. But nodes of 0.10 report only memory, so a roll would give the first upgraded node nearly everything, and that must wait for `kvpact upgrade`.
Or a full taker could put its givers off for good, but then a join would never end.

**Test.** tests/known_bugs/test_uneven_drives.py, expected to fail.
