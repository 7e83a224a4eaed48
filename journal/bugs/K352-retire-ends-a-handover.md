# K352: a retirement during a drain ended the handover

**Found by** an independent test of a store in etcd under load.

**How it showed.** A taker held 300,000 blocks of an old generation. Its retirement during a drain lost about all that
the leaver had of the current one.

**Cause.** A taker notes each block that it loses, and gave up all copies after 262,144. Evictions and rewrites on a
full node counted too.

**Fix.** Retired blocks are not noted, since their copies are refused anyway. Beyond that number a loss sets one of
2^27 bits, and the taker refuses only the copies whose bits are set.

**Test.** `tests/store/test_shelf.py`.

**Cost.** 16 MiB more on such a taker while it copies. Each further million losses costs it under 1% of the copies.
