# What a node lets into its link

This continues [links.md](links.md), which describes the rigs. Waits are p50 / p99 in ms. A row is one
run. Runs on one machine had 8 cores, while others kept the rest busy. "Before" is 67447bf, or a
commit soon after it. The **quarter** is 12 nodes and 60 replicas on VMs, with links 89% used.

**The problem.** With no fault, a read just after `stored` could miss, racing offloads failed behind a
queued rival, and busy nodes were taken for sick. Long reloads ran at a fifth of their links' rate on VMs,
and at half their old speed on loopback. A log of each node's gauges, ten lines a second, showed that
nearly all of this was the window:

| Seen | Cause |
|---|---|
| 1.7 MB in flight on a link of 20 MB/s | The window is the best rate times the round trip. A shaper's burst made the first ten times too high, and an echo behind other slices did the same to the second |
| A reload at 19 MB/s a node, of 100 | Its receipts wait in the inbound queue. The rate sample was then the window over that wait, and the window followed it down |
| Two turns in flight on loopback | The window was 1.5 ms of the link and a turn 0.9 ms. One connection moves 2-4 GB/s, so two were the limit |
| No queue shown for 2 s of a flood | Unasked slices are not measured, so a rate that was too high stayed so |

## The ceiling

No more is let in than the quickest of the last 8 turns shows to arrive within 10 ms plus six least
round trips. A late rank slows only its own turn, and a queue slows all. The ceiling may go down to one
turn, if a second would gain under 4%.

| `kvpact drill full-link`, 2 replicas of 2 ranks, 20 MB/s | Runs | Packets dropped | Runs with a node sick |
|---|---|---|---|
| Before | 6 | 1,531-3,892 | 3 |
| The ceiling alone | 5 | 3-38 | 0 |
| Four later versions | 14 | 0-68 | 0 |
| As shipped, with two other rigs on its cores | 3 | 95-268 | 0 |

`python -m audit overload`, seeds 104 and 38, 80 s each with no fault: two flags on promise 7 before, and
six more in stalls on promises 2, 3, 7 and deadlines. With the ceiling alone there was none.

A verdict can still wait behind one large slice, or for TCP's timer. So after its usual 0.25 s a read
has the node send the writers an echo, and waits until that is back (`store/verdict_wait.py`). A longer
fixed wait would have cost every read of a block whose writer is paused. The first version let the node
fall silent meanwhile, and 2 of 200 seeds took it for sick.

**Its price.** On the simulation's links of 16 MB/s, a turn is 4 ms and the ceiling three turns. A flood's
goodput there was 92-99% in seeds 0 and 1, but 85-89% in seed 2. Where the replicas' links together carry only
as much as the nodes', it was 57-79%. It had been 60-80%.

`benchmarks.links links`, with 2 ranks of 128 KiB, had a goodput of 95.6% at 3 times the load and 92.5% at 10
times, with 1.31 times the hits of 0.8 times. An earlier run, with other rigs on its cores, had 93% and **86%**,
where the target is 90%. The shape with 8 ranks has not been run again.

## The two directions

A turn waits in both queues, so the directions' rates are as their windows. Reloads now get at least what
offloads have in flight, and one turn more for every four. In the simulation a reload beside a queue of
offloads gets 91% of its link, and 18% without that rule.

| On the quarter | Match | Reload | Offload | Hits | |
|---|---|---|---|---|---|
| Before, two runs | 26 / 70, 27 / 65 | 118 / 851, 128 / 926 | 571 / 1,133 | 100% | |
| Slack only until the quickest turns meet a queue | 31 / 76 | 115 / 832 | 1,770 / 2,835 | 92% | The link stayed at 84% |
| That rule in place of slack | 32 / 74 | 108 / 633 | 1,718 / 4,412 | 90% | At 81% |
| A ceiling that also bounds the reloads' least window | 38 / 104 | 166 / 4,159 | 792 / 2,256 | 96% | Offloads had used up the time that it allows |
| The least window above the ceiling, one turn ahead | 25 / 73 | 99 / 538 | 474 / 955 | 100% | With a lower ceiling it cost a simulated flood up to a fifth of its goodput |
| The same, with turns of 3.6 ms in place of 1.8 | 29 / 78 | 109 / 577 | 569 / 1,106 | 100% | |
| The same, with the upper quartile of round trips | 33 / 106 | 125 / 664 | 471 / 932 | 100% | Two VMs lost a third of their time |
| Level with offloads | 26 / 71 | 118 / 1,022 | 592 / 1,429 | 100% | |
| One turn ahead in four | 25 / 61 | 100 / 595 | 583 / 1,228 | 100% | This row and the next had one answer for several turns |
| **That, with six least round trips in the ceiling, not three** | 27 / 112 | 107 / 609 | 496 / 1,134 | 100% | One VM lost a third of its time; the others had 26 / 64 and 94 / 540 |

With the lower ceiling the link topped out near 90%, and a backlog after a fault hardly drained: offloads
took 1,341 ms at the median of a run with faults, against 728 before. That run was not repeated with the higher one.

The floor for that reload p99 is about 260 ms: bare TCP from four such nodes gives one machine 230 MB/s.
A match takes two or three round trips, and one takes 9 ms under this load. So 15 / 60 and 100 / 400 are
**still missed**. One ceiling for both directions lost in the simulation, where it left reloads no priority.

## The cost of a turn

A turn of an offload is three frames (grant, put, answer), and one of a reload two. A node makes about 230
Python calls for each, and a third of its time goes to granting and ending them. Cold caches make each
wake-up dear, so fewer turns gain more than cheaper ones.

| 4 nodes of the small rig | CPU, s a GB | Match | Reload |
|---|---|---|---|
| Turns of 0.9 ms | 6.8 | 12 / 32 | 87 / 480 |
| **1.8 ms**; two runs | 4.9 | 10 / 93, 10 / 30 | 93 / 468, 82 / 445 |
| No cap, so hardly any turns | 2.0 | 6 / 40 | 20 / 103 |

On the quarter an executor went from 0.036 cores to 0.030. One answer for several turns
(`experiments/links/one-answer.patch`) left that as it was, and took a node from 0.50 cores to 0.47. The
simulation learns from the answers when a write became complete, so it lost its check of promise 2.
That was not worth it. Grants for several ranks cannot be one frame, since each rank has its own connection.

## A link that is faster than one connection

The node times turns that find the link empty, which gives the speed of one connection. The window then
covers as many turns as it takes to fill the link. `benchmarks/calls.py behind`, on 8 cores:

| | 1,500 blocks | 4 blocks behind them | Times idle |
|---|---|---|---|
| d101ca9; two runs | 176, 218 | 122, 137 | 17, 20 |
| Before | 314 | 17 | 2.3 |
| Several connections; two runs | 198, 207 | 28, 24 | 3.8, 3.9 |
| With the copying threads at nice 5, 19, or idle | 201, 198, 214 | 38, 32, 27 | 6.0, 4.3, 3.4 |
| **Back to two turns for 25 ms after a walk**; two runs | 171, 202 | 16, 20 | 2.5, 3.0 |

At its old speed the long reload fills all 8 cores, and another replica's request waits just as long.
Twice idle is **missed**.

## A link that nodes share

`python -m simulation.overload --only full_link`, with 1 rank at 10 times the capacity and 8 ranks at 3
times. The limit for reloads is twice their calm p99 of 90-240 ms.

| After each change | Reload p99 | Turned down, p99 | Poorest replica |
|---|---|---|---|
| Before | 2,449; 3,054 | 84; 0 | 56%; 75% |
| The ceiling | 2,989 | 64 | 62% |
| Reloads draw their own tickets, and wait less by them | 764 | 56 | 90% |
| A reload waits 0.3 of its own time | 270; 2,299 | 60; 16 | 89%; 36% |
| Shed at the claim; nothing unasked once a put is slow | 243; 344 | 39; 220 | 94%; 88% |
| **As shipped** | 194; 192 | 37; 19 | 93%; 87% |

- **So short a queue suits only a reload on one node.** For all reloads it cut the hits of
  `--scenario flooded` from 0.9-1.4 times the calm rate to 0.7-1.1. A wide reload needs room on four nodes at once,
  so it may wait 16 times as long.
- **At 3 times, one node often never saw the flood.** New runs avoid a long queue, so it was offered just what
  it moved, and its reloads waited 0.4-3 s in about one run of four. Now a job says whether its replica's offloads
  are being shed. If so, a queue of 1 s is an overload, and none of 5 runs had that. Letting overloaded nodes overstate their wait also ended it,
  but cut those hits from 1.2 times to about 1.0. Doing so only at the start of a flood did not end it.
- A queue of 3.5 s is an overload, but its longest job does not count. At first it did, and `audit capped` found a
  short reload shed beside three long ones.
- Jobs are due by bytes granted and not by the clock. A guess at the rate could reverse their order.

Other seeds can still miss twice the calm p99, when that is under 100 ms. Small changes move these runs a lot. In the drill, whose jobs are 2 MB,
admitted reloads take 1.4-3.4 s, and a flood of 3 times is not over 5 s later.

## Valkey and Mooncake

Mooncake had hit nothing for two reasons that we could see. Our lease of 300 ms fails any slower read. And
each waiting call polls without rest, so 96 ranks need about as many cores. The lease is now 3 s and the polling
threads have the lowest priority. These runs have the small rig's requests and links, with 2 ranks of 128 KiB
in place of 8 of 32, and Reno.

| | Hits | Match | Reload | Offload |
|---|---|---|---|---|
| kvpact; two runs, the second with other work on its cores | 99.8% | 8 / 18, 13 / 47 | 85 / 272, 107 / 338 | 238 / 895, 288 / 987 |
| Valkey 9.1 | 95.0% | 12 / 42 | 129 / 629 | 280 / 1,476 |
| Mooncake 0.3.13; two runs | 99.1% | 8 / 197, 7 / 86 | 173 / 919, 136 / 772 | 344 / 1,879, 283 / 1,453 |

That is 43-54% of Valkey's reload p99, and 35-44% of Mooncake's better one. With 8 ranks on an idle machine Valkey
had 445, so half is not shown for that shape. Part of our gain is probably that a long run now lies on both its homes.

Agents kept 99.9% of their hits, as many as an ideal cache, with reloads of 1,205 / 3,136 and none shed. The
busiest node got 1.13 times the mean, so that gain is probably the placement's.

Calls with `deadline_s=0.05` ended within 58 ms in `benchmarks/calls.py deadline`. No change here was aimed at that.

## What the ceiling costs

**It is a regression where the replicas' own links are the limit.** With `--replica-mbit 600` on the small rig (81% of those
links), 43% of offloads are stored, against 99% at 4b10905 ([figures-0.3.md](figures-0.3.md)). In one run on a busy machine with the ceiling
taken out, 94% were stored and the links were 79% used, but nodes were taken for sick 20 times. So the ceiling is the cause, and
removing it is no cure. Our reading: a turn that waits at its replica's link looks like one that waits at the node's, so the node
lets less in from everybody, and then takes itself for overloaded. A ceiling for each replica has not been tried.

## Wrong guesses

- That the verdict needed only a longer wait. The window had caused the queue, and in the drill the losses.
- That the quickest turn could size the whole window. On VMs the link then carried 81% where 89% was offered.
- That a run at 900 Mbit/s, which fills only 54% of the replicas' links, said anything of fuller ones.
- That a limit on delay is fair between the directions. Whichever came first kept all of it.
