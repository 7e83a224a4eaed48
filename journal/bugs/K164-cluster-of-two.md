# K164: in a Valkey cluster of two, one dead server stops the other

**Found by** an independent test of Valkey as the store.

**How it showed.** After `cluster-node-timeout`, the living server gave no hit.

**Cause.** Valkey refuses every write to a key, also from a script, while it sees no majority of the primaries.

**Fix.** None, and none was built. No setting of Valkey admits writes then, and `cluster-allow-reads-when-down` admits only reads.

Argument: in one run the other server is dead. In the other it is cut off, has been given all hash slots by hand, has forgotten this one, and has confirmed an erasure.
This server and the ranks on its side hear the same in both, and may hit only in the first. So it misses.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.
