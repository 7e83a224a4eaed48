# K324: a draining node that restarts slowly loses the rest of its blocks

**Found by** an independent test of the fix of [K187](K187-ranges-move-empty.md).

**How it shows.** A node is restarted in 9 s while it drains, and is evicted before it has handed everything over.

**Cause.** A drained node gets no time for a restart, since a drain is also how an operator ends the wait for a stopped node.

**Not attempted.** The two could be told apart by whether the drain or the stop came first.

**Test.** `tests/membership/test_handover.py`, marked as expected to fail.
