# K907: A renewal of a write in doubt says `retained`, and renews nothing

State: Fixed

Found by an independent test of the core. A partition kept an offload's verdict from its node. Another replica renewed the blocks for an hour by their exact keys, and load evicted 11 of 20 about 15 s later.

**Cause.** The node took any write in doubt for the caller's own, whose time its verdict renews.

**Fix.** A renewal says whether it is a reader's. That waits for the verdict, and is answered as not retained if none comes.
A replica of release 0.10 does not say so. It is told `retained` only if the write's time falls short by under 10 s.

**Test.** `tests/simulated/test_renewals.py`.

**Cost.** Such a renewal waits up to 0.25 s. `Amendment` has one more field.
