# K151: a full Valkey server with `noeviction` cannot be upgraded

**Found by** an independent test of Valkey as the store.

**How it showed.** No replica of the new release became ready, while the old one still read all its blocks.

**Cause.** Valkey refuses `FUNCTION LOAD` while it is over `maxmemory`.

**Fix.** None. The error now names the two ways out, and `retire` works on such a server. Three ways were considered,
and none was built. Deleting blocks is the loss that `noeviction` forbids. Raising `maxmemory` overrides the
operator's limit. Calling the old library would bring back the wrong answers that the new one ends.

**Test.** `tests/known_bugs/test_valkey.py`, expected to fail.
