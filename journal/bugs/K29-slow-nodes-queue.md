# K29: Completions take over 2 s behind a node's queue

**Open.**

**Found by** the runs at fleet scale, and by a test that passed or failed with the simulation's random draws.

**How it shows.** In `slow_node(1, 3)` one node's link drops to 16 blocks a second. Of seeds 0 to 11, seven have a call that waits for over 2 s, three
have a reload p99 of 0.6-1.2 s, and two pass. Seed 0, which the test used, is one of those. Release 0.4 is the same on the four seeds that were compared.

**Cause.** A node admits a wait of up to 4 s, since chance makes queues of seconds on a link that is 90% used, and promise 7 lets none of that be shed.
It cannot tell that from a link that a fault has slowed. And one reload of that test takes 0.5 s on the slow link, against a target of 50 ms more than a miss.
So a seed can pass only if next to no reload hits on that node.

**Why it cannot be fixed as promised.** In the real run, the late offloads began after a node was paused, and queued on the two healthy nodes, whose load had
risen by half. Take one offload that needs 3 s of an idle, healthy node's link, and pause another node meanwhile. The contract's promise 3 wants its completion
within 2 s, and promise 7 wants it to succeed. No system does both. The manual's promise 3 excepts such operations, and `deadline_s` chooses the other way.

**Test.** `tests/simulated/test_load.py`, over twelve seeds, is expected to fail. The test beside it, which lets that node's own transfers take 4.5 s,
passes on seed 0. Two of its seeds 0 to 7 take 4.53 s and 4.99 s.
On real processes, one run of `tests/known_bugs/test_under_load.py` had 8 late completions among 1,534, and a later one 4 among 1,538.

**With [stripes](../stripes.md), the slow node's own queue is longer.** A match used to wait behind that node's slices, miss after 1.3 s, and have the chain stored elsewhere.
Now it hits at once, and its reload joins the queue. Over seeds 1 to 12 of `work_beside_a_slow_node(8, 10)`:

| | An executor for each rank, with no stripe | One executor |
|---|---|---|
| The longest transfer on that node: median and range | 1.8 s (1.3-6.1) | 6.2 s (1.8-8.0) |
| The longest other call | 1.4 s | 0.17 s |
| Mean goodput, in blocks a second | 376 | 370 |

Shorter turns gave 6.2 s for seed 0's 6.8. Shedding every job that has over 3 s ahead of it gave 3.3 to 7.2 s. A match could pass over a node on which transfers are slow,
but it would then miss behind any long transfer, which is K37.

## Two causes of that

- **The node did not see that its link was full,** which is why shedding sooner did nothing. The usual time of a turn grew by at most 3/8 a turn, from 1 ms towards 200.
  Meanwhile every turn lapsed and made room for another, until 25 were on the link. Seed 0 reckoned a wait of 0.06 s for a queue of 13 s, and first shed after 6.4 s.
  Now a lapsed turn that none has passed sets the usual time at once, if another replica's is late too. With that rule the first job was shed after 1.5 s.
- **A chain stayed on the slow node for good.** Its match hit and its reload was shed, again and again, while a stopped node's chains miss once and are stored elsewhere.
  Now a node that is overloaded with reloads, and has over 0.5 s of them queued all the same, says that it is *jammed*. The match passes over it, and misses as `overloaded`.
  One long transfer makes no overload, so this is not K37.

`work_beside_a_slow_node(8, 10)` with one executor. Each cell has the goodput, and the node's longest transfer:

| Seed | Before | The first rule | Both | If the node stops |
|---|---|---|---|---|
| 0 | 345, 6.8 s | 346, 3.9 s | 371, 4.8 s | 372 |
| 1 | | 394, 3.7 s | 399, 3.6 s | 404 |
| 2 | | 339, 4.8 s | 354, 2.7 s | 358 |
| 3 | | 357, 5.5 s | 367, 3.6 s | 372 |

These are of a prototype, whose node refused the walk. As shipped, seeds 0 to 11 have 98 to 100% of the goodput with a stopped node, and seed 0 has 366 and 3.5 s.
The longest transfer has a median of 3.6 s. But seeds 5, 6 and 10 take 6.8, 5.9 and 6.5 s, where 5.67 s are allowed, and stay as a test that is expected to fail.
With an executor for each rank, all twelve keep their goodput, but seeds 2 and 4 take 7.0 and 5.70 s. Before, those two took 6.1 and 3.0 s, and missed the goodput.

**Still open.** `slow_node(8, 10)` fails with one executor. Whenever the queue has drained, the node serves a reload, which takes 1.7 s and so sets the p99.
To pass, a node would have to refuse work that it has room for, because it was once faster. And lapsed turns give no sample of the rate,
so the old rate is believed for seconds, and one replica alone cannot show that the link is the node's.

## In release 0.10

A slow node is now [examined and taken out of use](../slow-nodes.md), after 2 to 6 s. From 10 s on it costs no more than a stopped one, and a test says so.
The tests above judge from 3.5 s on. They now pass for some draws and fail for others, and stay marked.
