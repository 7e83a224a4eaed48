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
