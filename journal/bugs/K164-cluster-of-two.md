# K164: in a Valkey cluster of two, one dead server stops the other

**Found by** an independent test of Valkey as the store.

**How it showed.** After `cluster-node-timeout`, the living server gave no hit.

**Cause.** Valkey refuses every write to a key, also from a script, while it sees no majority of the primaries.

**Fix.** None, and none was built. `cluster-allow-reads-when-down` would admit reads only, and they would be unsafe: the
server cannot tell a dead peer from one that is cut off, and has been given its slots by hand. So it misses.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.
