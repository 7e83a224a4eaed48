# A node's turns, now that a machine sends one request

Three figures had targets, and all three are **missed**. Two small rules were kept, for slow links. Five other changes lost.

| | Before | Target | A perfect schedule | At 4d39c57 |
|---|---|---|---|---|
| The small rig's reload p99, ms | 327 | 220 | 232 | 403, 416, 333 |
| Prefix hits with the replicas' links 81% used | 76% | 95% | 97% | 79.6, 84.3, 83.8% |
| Short chats a second of a node's loop | 88-143 | 1,000 | | 75-183, a little earlier |

The two rigs ran side by side, each on 16 cores of an otherwise idle VM. In the first run that VM waited for its host's cores. The figures from before are from other machines.

## The roofline

`experiments/links/ideal.py` plays the rig's requests with no round trip, no overhead and no CPU. Each cell has seeds 0, 1 and 2. The rig uses seed 0.

| Each link serves | Reload p99, ms | The same with a run on all six nodes | Hits, on the replicas' links |
|---|---|---|---|
| All alike | 313, 539, 387 | 204, 332, 256 | 92.3, 92.7, 93.0% |
| The oldest first | 232, 391, 333 | 161, 256, 206 | 97.3, 96.7, 96.2% |
| The one with least left first | 306, 494, 324 | 174, 310, 224 | 94.1, 95.8, 96.8% |

So none of these orders reaches 220 ms while a run lies on four nodes. That takes a wider run, which loses more hits with a node ([width.md](width.md)), or fewer bytes.
And 95% of hits needs nearly all of the link, in order across nodes. With 95% of the link's rate, the oldest first gives 95.1% in seed 0, and sharing 89.4%.

## What lost

**Reloads nearly in the order of their arrival** (a stretch of 0.5, not 8). The p99 was 371, 287 and 304 ms, against 403, 416 and 333 in turn. But 99.05% were on time in each
run, against 99.05, 99.53 and 99.53%. The share on time matters more, and short reloads are those that wait.

**A replica's older offloads first** (`older-offloads-first.patch`). The executor knows all of its machine's offloads, so each told its nodes how long the older ones still
needed. Hits were 78.8, 80.8 and 83.1%, in the same runs as the last change: no gain. With five replicas they went from 91.9% to 93.2% in one seed. With nodes that always obeyed, they went from 96.2% to 95.4%
in another, and the offloads' p99 fell by a quarter. We had guessed that order was the gap. Most of it is that the link idles.

**Room for turns that wait at a replica** (`room-for-waiting-turns.patch`). Such turns fill the node's window, which is sized for its own queue. So where links are uneven, the patch lets in as much
as the node's ceiling. On the model of `tests/store/test_replica_links.py`, with one request a replica:

| | An offload's mean time, s | The p99 of a replica's queue, ms |
|---|---|---|
| As shipped | 1.50, 1.87, 1.68 | 59-63 |
| Up to the ceiling | 1.33, 1.27 | 110-120 |
| And each node aims at a third of the queue there | 1.28, 1.25, 1.20 | 56-65 |
| No limit on turns | 1.08, 1.04 | 1,800-2,000 |

On the rig with a quarter of the bytes, on four busy cores, hits rose from 82.0% to 88.3% (one run each). But a node sometimes takes even links for uneven, and then the patch
throttles reloads. With the nodes' links capped, their p99 was 460, 462, 469, 657 and 719 ms, against 457-473. With links always taken for uneven it was 949 against 463, and 927 if only
links that seem to be the limit got the shorter queue. Capped nodes are the usual case, so it lost. **This is the most promising way on:** it needs a surer sign of uneven links, or might be kept
to offloads, which was not tried.

**Whole-call turns.** As an upper bound we granted every request in one turn. One replica and one node on four cores of a busy machine, in blocks a second:

| | As shipped | Offloads whole | All whole |
|---|---|---|---|
| 2 MiB | 507, 571, 587, 597 | 515, 528, 533, 540 | 507, 516, 576, 594 |
| 640 KiB | 1,424, 1,533, 1,558 | 1,348, 1,516, 1,564 | 1,365, 1,500, 1,531 |

With eight executors that had gained 6-13%. We suppose that a turn cost mostly their wake-ups. It was not tried on 16 cores.

**One job at a time** (`one-job-at-a-time.patch`). A job shared the window only if either replica's link showed a sign of being slow. Equal jobs then end one after another, which is
a target of [K183](bugs/K183-two-targets-of-the-turns.md). But each form of it failed a test of `test_replica_links.py`. Sharing is how a node finds out that a link is slow.

## What was kept

**Offloads do without a second turn while reloads wait,** unless they are queuing themselves. Where both directions share one limit, reloads moved 1.04-1.28 times as much as offloads in
eight simulated seeds, and now move over 1.2 times in all.

**Under overload, the window of offloads follows that of reloads more closely.** A grant waits behind reloads, so the direction with the smaller window idles. The share of the inbound links
that a simulated flood of ten times fills:

| | 2 ms buffers, two seeds | 20 ms buffers, two seeds |
|---|---|---|
| Before | 93.5, 94.0% | 85.2, 85.5% |
| Reloads level with offloads on a slow link, and not half a turn ahead | 93.0, 94.2% | 86.2, 85.7% |
| **And offloads get 0.9 of the reloads' window, not 0.5** | 93.5, 94.3% | 90.3, 89.3% |

## The node's loop

A chat has 24 blocks of 8 ranks. These are single runs on four cores that the node shared with 16 ranks, on a busy machine. They are the loop's CPU time at a low rate, so its idle turns count too.

| Slices; nodes | Messages a chat | Wake-ups | CPU, ms | Chats a second |
|---|---|---|---|---|
| 640 KiB; 1 | 20 | 15 | 5.5 | 183 |
| 640 KiB; 4 | 44 | 36 | 13.3 | 75 |
| 4 KiB; 1 | 4 | 4 | 1.8 | 561 |
| 4 KiB; 4 | 11 | 10 | 4.6 | 217 |

Every row costs 0.36-0.46 ms a wake-up. The profile of the first is flat: 63% Python and 27% kernel, and no function stands out. A chat of small slices runs under 15,000 bytecodes, so we take most of that
time for cold caches. Large slices still come in up to eight requests, since they are divided by rank among connections. So the lever is fewer requests, or a loop that is busy enough to serve
several at each wake-up. A loop with a core of its own was not measured.

At 640 KiB a chat is 126 MB, of which 89 are offloaded. A link of 200 Gb/s carries 280 of them a second, so 1,000 would need 710 Gb/s.

## A match in the executor

A match of three blocks took 7,700 bytecodes, spread over 45 functions. A guessed head no longer repeats the review of all answers, and a run's lanes cost less. That gain was not measured by itself.
