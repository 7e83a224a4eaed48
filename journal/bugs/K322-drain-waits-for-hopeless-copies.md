# K322: a drain waited minutes for copies that could never come

**Found by** an independent test of the fix of [K187](K187-ranges-move-empty.md).

**How it showed.** A newcomer behind a firewall was drained, and its share went on failing for 255 s.

**Cause.** A step waits for earlier copies of the ranges that it moves. The newcomer waited 14 s for each giver and each
step in turn.

**Fix.** It gives up on all givers once none has answered for 14 s. The same case then took 8 s.

**Test.** `tests/membership/test_handover.py`.

**Cost.** A drain still waits for copies that make progress, since it would otherwise lose those blocks.
