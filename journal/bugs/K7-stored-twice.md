# K7: Two `if_absent` offloads of one key are both `stored`

This also covers the false `stored` of K113.

**Found by** the project's own notes, and shown on real processes by an independent test of the core.

**How it showed.** A replica was paused for 8 s between a complete write and its vote. Another replica overtook
the write, and both reported `stored`. After 17 s the paused replica reported `stored` for writes that the node
had dropped.

**Cause.** A rank votes no on a write that its node has not confirmed for 3 s. But it counted that time on the
loop's clock, which skips the process's own pauses.

**Fix.** The time is counted on the clock that runs through pauses, and an answer that lay unread during a
pause is dated before it. That alone was not enough: on waking, the rank asked the node again, and the node
still had the overtaken write and said so. So a gap of 7 s between two confirmations is now final.

**Test.** `tests/simulated/test_paused_before_the_vote.py`.

**Cost.** An offload fails if its replica is paused for over 3 s before the vote, unless the node confirms it again.

**What no fix can reach.** A replica may stop for 7 s *after* its yes votes. Take two runs: in one it is dead, and
in the other it is paused, or cut off from the node, and has reported `stored`. The node and the rival see the same
in both. In the first, promise 2 says that the rival must store within 10 s, so it stores in the second too. Both
offloads are then `stored`, and the later write is the one that is served. That is the same history as if the
first block had been evicted in between, and no reload mixes the two.
