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

**The argument was checked, and holds.** Each way out was followed up.

| Change | Result |
|---|---|
| No rival overtakes a complete write, or none for 11.5 s, so that a break of 10 s is outlasted | Tried. The test passes, and all 40 seeds of `stuck_replica` fail, of which all pass today. With no limit, one dead replica keeps the whole fleet from storing a shared prompt until the node needs the room |
| The rival writes, but reports `hit` | The block that is served is then a write that no rank reported `stored`, against promise 1 |
| The node publishes the write in doubt, and the rival gets `hit` | Its verdict may have been `failed`, against promise 1 |
| The first replica reports `stored` only once the node has acknowledged it | It cannot tell a lost verdict from a lost acknowledgement. `failed` would leave a failed write published, and waiting breaks promise 3 |
| The rival or the node asks the first replica's ranks | The same cut or pause hides them |

The first row was tried again as the default: all 40 seeds of `stuck_replica` failed, and 7 of the first 400 of all scenarios.
A test now shows what readers see when a cut heals at any time from 6 to 10 s: only one of the two writes is ever served. So what the
first replica suffers is a loss, as by an early eviction, and no hit is wrong.

So of "written once", "a stuck replica keeps no other out for more than 10 s" and promise 1, one must give. Today it is
the only one whose breach no reader can see: every hit is still all of one `stored` write, and the latest.

## How it ended

Two offloads of one key can still both be `stored`, and that is no longer a fault. The node keeps both writes, each for its exact key, so the first
replica loses nothing. See [the write-once index](../write-once-index.md). The test is `tests/store/test_doubts.py`.

**How it ended.** Both offloads are still `stored`, but the node now keeps both writes, and each one's exact key gives it. A plain key
gives the later. The scenario `two_writes` tests this.
