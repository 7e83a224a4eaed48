# A node grants turns on its link

**The problem.** At the fleet's peak, offloads fill 85% of the nodes' inbound links, and nobody was in
charge of a link. On capped links d101ca9 stored 60% of its offloads and kept 43% of its prefix hits,
with no fault. Questions waited behind slices, and busy nodes were taken for dead.

Now the node hands out turns (`store/turns.py`) and sizes them from what it measures
(`store/gauges.py`). [width.md](width.md) has the other half: a run lies on four nodes.

Waits are p50 / p99 in ms. A row is one run unless it gives a range. Trials that name no commit were
never committed, or are in `experiments/links/`.

[window.md](window.md) continues this page. It has the later rules for the window, for turns and for
overload, and newer figures for agents, Mooncake and the link that nodes share.

## The rigs

| Rig | What it is | Its noise |
|---|---|---|
| Small | `python -m benchmarks.links kvpact`: 6 nodes at 1,200 Mbit/s, 81% used, and 12 replicas, on an idle machine of 32 cores | Little |
| Paired | Two of those side by side, on 16 cores each | They keep 25 cores busy, and waits are about a third longer |
| Half | The small rig with half the bytes and rates, on one VM of 8 cores | 75-99% busy. Only large differences count |
| Full | The scale model of [docs/scale.md](../docs/scale.md), at 800 Mbit/s | 3 ms a round trip, through tunnels that use the VMs' cores. Some VMs lose 15-55% of their time to other tenants |
| Quarter | 12 nodes and 60 replicas on such VMs, with a fixed list. Links are 90% used | The same. A link carries at most 95% of its cap |

## Targets

| Measure | Target | Floor | d101ca9 | 7ad729b | |
|---|---|---|---|---|---|
| Small: stored | 99.9% | | 84-90% | 100% | Met |
| Prefix hits | Within 2 points of uncapped | 99.9% | 58-73% | 99.4-99.5% | Met |
| Match | 10 / 100 | | 188 / 1,529 | 9.6 / 22 | Met |
| Reload | 150 / 700 | 56 / 196 | 690 / 2,631 | 75 / 333 | Met |
| Offload | 450 / 1,600 | 56 / 175 | 1,522 / 5,214 | 223 / 921 | Met |
| Full: stored | 99.5% | | 60.1% | 100%, 100% | Met |
| Prefix hits | 99% | | 42.7% | 99.7%, 99.8% | Met |
| Match | 15 / 60 | Uncapped: 20 / 78 | 345 / 1,544 | 36 / 148, 35 / 139 | **Missed** |
| Reload | 100 / 400 | 29 / 147; uncapped: 107 / 787 | 968 / 2,578 | 167 / 1,085, 169 / 1,229 | **Missed** |
| Reloads on time | 99% | Uncapped: 93% | 8% | 74%, 73% | **Missed** |
| Highest use with 99% on time | 92% | | | None: 83% on time at 72% use, and 81% at 53% | **Missed** |

The small rig's waits are medians of three runs, made in turn with d101ca9's. The worst reload p99
was 504 ms. A run takes about 380 s of CPU, against d101ca9's 255. A floor is
the time of the operation's longest lane, alone on its link (`experiments/links/floors.py`).

The three waits that the full model misses are also missed on these VMs with no cap at all. So the
runs cannot say whether better machines would meet them. The cap does cost 16 ms a match and 60 ms a
reload, and that part is ours.

A third run at the peak began before the store had formed. Nothing was stored for 7 s, so later turns
found only 88% of their prefixes; it stored 99.7%, with 36 / 105 and 162 / 1,320. Two runs just before
7ad729b had VMs that lost 40-56% of their time. One of those also began too soon (98.7% stored, 83%
hits). The other stored 99.3%, kept 97.5%, and took nodes for sick 563 times. We then left out the
VMs that had lost most. d101ca9 ran before that change.

## Other links, and what each part gains

On the paired rig, with the rules of aa7e48d. The target is no node taken for sick, and hits within
2 points of uncapped. The rows with a star lack that commit's last change, and had smaller nodes, on which
an ideal cache hits 89.5%.

| | Stored | Hits | Match | Reload | Offload | Times sick |
|---|---|---|---|---|---|---|
| Not capped | 100% | 99.5% | 6 / 14 | 17 / 35 | 21 / 40 | 0 |
| Capped * | 100% | 88.6% | 15 / 53 | 83 / 457 | 314 / 992 | 0 |
| 2 ms buffers | 100% | 99.5% | 10 / 124 | 78 / 449 | 240 / 1,041 | 0 |
| 1,500-byte packets | 100% | 99.5% | 11 / 27 | 89 / 366 | 296 / 1,121 | 0 |
| 1% loss * | 100% | 88.8% | 33 / 268 | 166 / 965 | 774 / 1,751 | 0 |
| Replicas at 900 Mbit/s, nodes not capped * | 100% | 88.7% | 15 / 124 | 277 / 1,723 | 620 / 1,913 | 0 |
| Agents: **missed** | 100% | 92.3% | 51 / 85 | 4,371 / 7,892 | 94 / 1,751 | 0 |
| Width 4, but no turns | 97.2% | 80.9% | 51 / 806 | 211 / 1,935 | 812 / 2,890 | 12 |
| Turns, but width 1 | 100% | 99.8% | 11 / 30 | 214 / 1,018 | 418 / 1,143 | 0 |

So turns bring the hits and the match, and width brings the reload. Turns cost CPU: 7.3 s a GB against
4.1 without. The quarter model without turns stored 95%, kept 79%, and took nodes for sick 813 times.

The agents ask for 80% of all links, but for 110% of the busiest ([width.md](width.md)). Uncapped they
hit 99.9%. An earlier run with 1% loss took a node for sick once, and lost 48 blocks.

`python -m benchmarks.links links` meets its targets, with no node sick and no epoch broken:

| Load | Goodput, of capacity | Hits a second |
|---|---|---|
| 0.8x | 79% | 965 |
| 3x | 96.5% | 1,327 |
| 10x | 92.9% | 1,225 |

With 2 ms buffers at 3.3 times the usual load (*), the links were 92% used and no node was sick.

## Against Valkey and Mooncake

The small rig's requests, with slices spread over all six servers, no agreement and no checksums. Two
runs shared the machine. The kernel allowed these two kinds of congestion control.

| | Hits | Match | Reload | Offload |
|---|---|---|---|---|
| kvpact, alone on the machine | 99.5% | 10 / 22 | 75 / 333 | 223 / 921 |
| Valkey 9.1, Reno | 92.1% | 13 / 27 | 64 / 445 | 171 / 829 |
| Valkey 9.1, BBR | 92.0% | 19 / 38 | 75 / 576 | 335 / 1,130 |

The target was half of Valkey's reload p99. We have three quarters of its best, so it is **missed**, and
our medians are longer. Half would be 222 ms, against a floor of 196 at width 4. We did not find out why
Valkey hit less.

Mooncake 0.3.13 fell tens of seconds behind and hit nothing, while its two runs kept 22 cores busy. That
may be our client's fault, so that was no valid comparison. [window.md](window.md#valkey-and-mooncake) has one.

## The window

The window must cover a round trip, or the link idles. All beyond that is a queue that every question
waits in. These are on the quarter model, in the order in which we tried them. The first three ran on
VMs of half the size, some of which lost 25-44% of their time.

| Window | Stored | Hits | Match | Reload | What happened |
|---|---|---|---|---|---|
| Round trip from a turn's own time, and more for each job that shares the link | 97-98% | 89-93% | 84 / 521 | 302 / 2,224 | It fed on itself, up to 7 MB |
| Round trip from an echo on the empty link (62325ba) | 74% | | 36 / 423 | 143 / 1,825 | 1 MB, and the link a quarter idle |
| Times up to 8 while the rate falls short of its best | 99.8% | 98.8% | 102 / 439 | 343 / 1,125 | Up to 20 MB |
| At most 22 ms more, and only with a long queue (7f04c7e) | 100% | 100% | 51 / 144 | 176 / 874 | 2 MB: noise always looks like falling short |
| Always 15 ms more | 100% | 100% | 51 / 146 | 153 / 655 | No worse than that rule |
| More until echoes to waiting ranks meet a queue | 100% | 80% | 33 / 88 | 112 / 705 | Offloads waited 2.7 s. An echo also sees the other direction's queue |
| The same, tighter | 74% | 83% | 19 / 52 | 82 / 631 | 97% on time, but by shedding |
| More by a thirtieth of the queue's wait beyond 0.2 s | 100% | 99.6% | 40 / 235 | 168 / 1,487 | One VM lost 69% of its time |
| That, with 8 turns in a window in place of 3; three runs | 99.96-100% | 98.4-100% | 30-31 / 72-81 | 122-138 / 670-837 | 1.2 MB fills the link. **Chosen** |
| That, only while the link moves under 95% of its best | 71-73% | 72-75% | 25-35 / 117-124 | 115-169 / 1,549-1,991 | See below |
| That, in proportion to the shortfall, with one window for both directions | 93% | 70% | 74 / 414 | 334 / 3,383 | The window swung between 0.1 and 12 MB |
| One window for both directions; eight runs | 99.97-100% | 83-100% | 28-40 / 79-160 | 129-238 / 1,250-3,125 | Reloads starved, and were shed in five |

- **Slack follows the queue,** because that needs no measurement of idleness, and every such
  measurement failed. If the window is too small the queue grows, and so does the window. A tight
  window is 1.25 round trips and 1.2 ms. Slack begins once the link has been full for half a second.
  Its price is that a link that really is full gets slack too: with agents on the half rig, a match
  took 66 ms against 18.
- **The best rate is no yardstick.** A stalled rank spoils some samples. The rate fell to a tenth,
  the window fell with it, and the link was then at its "best". The rate is now never below what
  the full link moved in the last periods.
- **Small turns gained most.** A turn ends with its last byte, so a large one is a long pipe to fill.
  They cost CPU, and under 1% loss they cost time, we think because more packets are the last of
  their burst: an offload took 774 / 1,751 on the paired rig, against 400 / 928 with turns of a third.
- **The two directions starve each other.** A grant waits in the outbound queue, and a receipt in the
  inbound one. One window for both is right in the simulation, where a flood's goodput was 91-99%
  against 78-94%, where replicas' links were not the limit. On VMs it starved reloads, so it lost. An overloaded link now takes its whole slack
  instead (aa7e48d), which gave 90-98% in three simulated floods.
- **Replicas' links as the limit** need many jobs served at once. In the first version the first job
  could take the whole window, and the paired rig stored 71%. A job now lets the next go first at half
  a tight window. With slack only when short of the best rate, and at most four tight windows, that
  stored 85%. It now stores everything.

The first version on the paired rig had 15 / 105, 84 / 414 and 235 / 756 for match, reload and offload.
With 2 ms buffers it had 11 / 25, 108 / 428 and 283 / 693; with 1% loss 16 / 188, 106 / 611 and
400 / 928; with 1,500-byte packets 12 / 36, 82 / 357 and 328 / 810. It stored everything, and its hit
ratio was 0.888 against 0.871 uncapped. Alone, and with a queue of 1.2 ms in place of 2.5, it had
9 / 21, 70 / 333 and 209 / 636. **So the small rig could not tell the rules apart,** and the one that
failed on real machines had the best offload p99 there.

## The order

On the half rig. A job is due some multiple of its own time after it came.

| Order | Reload | Offload |
|---|---|---|
| First come, first served | 92 / 429 | 255 / 753 |
| Earliest due, multiples of 1 | 80 / 309 | 218 / 763 |
| **Earliest due, 8 for reloads and 2 for offloads** | 86 / 368 | 223 / 735 |
| Earliest due, 32 and 2 | 102 / 362 | 239 / 736 |
| Earliest due, 8 and 8 | 97 / 464 | 221 / 1,119 |
| Equal sharing | 86 / 329 | 283 / 984 |

Only the two long offload tails stand out from the noise. Reloads fill a quarter of their links here,
so they seldom meet. We kept 8 for them, so that a short one passes a long one, which
`test_a_short_job_passes_a_long_one` shows.

## Floods

Overload sheds by a conversation's ticket. In `python -m simulation --scenario flooded`, hits at ten
times the links' capacity still fell to 58-77% of those at 0.8 times. There were two reasons.

| Change | Hits at 10x, of those at 0.8x |
|---|---|
| None; 10 seeds | 58-77% |
| When a flood is known, jobs that have not begun are judged again; the same seeds | 87-122% |
| Also, an overloaded node tells every walk the same wait; the same seeds | 91-120%, but up to 11 points less goodput at 3x |
| Instead, a run's second home must be 1.5 times as quick; 10 other draws | 75-124%, and no loss of goodput that we could see |

A flood is known after 1.5 s. By then the queue held 4 s of work, and kept out every conversation until
it had drained. And a ticket comes from the run's home, so a chat that chose its home anew at each turn
drew two tickets. The last change is within the noise of these seeds; we kept it for that reason alone.

**Still missed:** where the replicas' links together carry only as much as the nodes', a flood's goodput
was 60-80% in the simulation, and a burst of reloads at 80-89% load was shed in some seeds.

## Nodes taken for silent on VMs

We asked whether only the VMs' stalls cause that. A process on each VM slept for 5 ms at a time, and never
woke more than 150 ms late, so **no VM stood still** for the 0.8 s that silence takes. But runs with
more than a few cases all had a VM that lost over 30% of its time, or no turns, or windows of several MB.
We suspect that such a VM's tunnel drops packets, and TCP's back-off does the rest. That is not proven.
No node was marked sick in the six runs of 7ad729b.

**On one machine it also happened**, until the window got its [ceiling](window.md#the-ceiling), in `kvpact drill full-link`, where four nodes and all ranks share one
link of 20 MB/s: in 4 of 14 runs on a very busy machine, with the next two trials
counted in. No node can see that link's whole queue. Halving the
rate when turns lapse far behind it did not end that, nor did capping it at four times what the full link
moved. Neither was kept.

## Wrong guesses

- That a rule for the window could be tuned on one machine.
- That more slack always fills a link. It starves the other direction.
- That shedding ends by itself at 90% load. A shed chat offloads its whole prefix again, and three runs
  that fell into overload stored only 71-74%. Only a window that keeps out of it helps.
