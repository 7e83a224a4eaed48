# K67: a node that was paused while it served reloads lost capacity for good

**Found by.** An independent test of the store node.

**How it showed.** After a few pauses every offload failed as `store_full`, and a node without blocks used half of
its capacity.

**Cause.** Timing a round trip flushes the link. That found the rank's reset and closed the session, which then went
on to lend blocks that nobody gave back.

**Fix.** A closed session lends nothing and joins no queue. And noting that a client is active no longer closes
links, which could have closed its own in the middle of a request.

**Test.** `tests/store/test_ill_timed.py`.

**Cost.** None.
