# Hits for a rank that is late, or paused

## A late rank

One executor asks the nodes for a whole match or lookup. It did so at its own call, and a rank on another machine may call up to a second later.
That rank got hits that had been banned, or had expired, before it called ([K1159](bugs/K1159-late-rank-hits-after-a-ban.md)).

| Option | Why not, or what it costs |
|---|---|
| Each executor checks its own log when it votes | Not built. It may have no link to any node, and it cannot know of an expiry |
| Drop the hits if a vote is late | Not built. A later pipeline stage is late in plain use, and would never hit |
| Ask at once, and again if a rank turns out to be over some time late | Not built. It costs no latency, but hits are then that much too old, and both commands and expiries would need a margin |
| **Ask once every executor has the call** | One more hop, and one message from each other executor |

A call with an id is announced straight to its asker. Through the leader, as for offloads, it would take two hops. A call with a name has its id only once all have made it, so it needs no message.
The asker of a call with an id is now drawn from that id, and not from the keys: ranks whose keys differ would otherwise wait for each other, and not learn that they differ.

Simulated, with messages of up to 1 ms, the median of 200 matches was:

| Ranks | Before, with an id and without | After |
|---|---|---|
| 2, on two machines | 3.37 ms, 3.62 ms | 3.92 ms, 4.18 ms |
| 8, on eight | 4.08 ms, 4.96 ms | 5.01 ms, 5.61 ms |
| 8, with one executor | 1.92 ms | 1.92 ms |

It was not timed on real machines. A late rank also no longer finds the answer waiting, so it pays the walk's round trips.

## A paused rank

A reload ends with hits, its bytes lie in the pool, and one rank is paused before it takes the result. It reports those hits after a ban has succeeded ([K1158](bugs/K1158-paused-rank-reports-hits.md)).

**Tried: the rank checks when it takes the result.** In the simulation the first rank then reported 4 hits and the paused one 4 misses. That breaks promise 3, and would split a model's ranks.

**Not built: leases that the command waits out.** They can only tell the paused rank that it must not trust its result, which is the same check.

**Why no fix exists.** Rank 0 has reported a hit before the ban. By promise 3, rank 1 must then report a hit, however late. The two cannot report at one instant, so any design has such a state.
Promises 5 and 8 can then hold only if the command does not succeed until rank 1 has reported, or is dead. The store cannot tell a paused machine from a dead one. So after any replica's machine had died with a read open, no ban could succeed until an operator gave up on it.
Even that ends nothing: the rank can be paused one instruction after it has told the store that it has its result, and before its caller sees it. An expiry cannot wait at all.

What does hold is that the nodes served those bytes before the ban succeeded, and that no call which all ranks make afterwards hits. [An independent review](changed-tests-0.13.md#the-arguments-that-no-fix-exists) agrees.
