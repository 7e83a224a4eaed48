# A run lies on four nodes

**The problem.** A run on one node gets one link, however many are idle. At the scale model's sizes the
median reload then takes 92 ms on an empty link, and the longest in a hundred 585 ms. That is already
beyond the target of 400. But a chain that is spread over all nodes breaks when any one is away.

So a run is dealt out to a fixed group of nodes, in pieces (`chains.py`). The width and the piece are
part of the stored format. [links.md](links.md) describes the rigs. Waits are p50 / p99 in ms.

## Width

`experiments/links/floors.py` gives the floors. The half rig's rows are one run each, on different VMs.
All stored 100%, and kept 99.1-99.5% of their prefix hits.

| Width | Reload floor, scale model | Reload floor, small rig | Half rig: reload | Offload | Busiest node over the mean |
|---|---|---|---|---|---|
| 1 | 92 / 585 | 147 / 771 | 199 / 1,219 | 428 / 1,255 | 1.13 |
| 2 | 50 / 294 | 84 / 391 | 121 / 731 | 306 / 1,062 | 1.11 |
| **4** | 29 / 147 | 56 / 196 | 86 / 368 | 223 / 735 | 1.06 |
| 6 | 21 / 105 | 28 / 140 | 56 / 245 | 173 / 571 | 1.02 |

On the paired rig, width 1 had reloads of 214 / 1,018, against 83 / 457. Wider is always quicker. Four is the least that meets the small rig's 150 / 700 with room to spare.
We went no further, because a node that is away cuts every chain of its group. With 48 nodes, that is a
twelfth of them at width 4, and an eighth at width 6. The target is to keep 90% of hits. Width 4 kept
93.9%, and 90.4% for the worst node (`python -m benchmarks.chains away` at 980f7a0, 16 of 48 nodes in
turn). Other widths were not run with a node away. A match also asks two nodes more for each lane.

**What width 4 costs.** Five agents' sessions on six nodes fall on three groups by chance, and the
busiest node got 1.4 times the mean. At 80% of the links in all, that node is overloaded, and reloads are
shed. With width 6 none were, and a reload took 767 / 1,514 against 4,604 / 6,966. With 29
sessions the busiest node got 1.12 times the mean.

## Six nodes and a few agents

Width 6 would mend the above, but stored chains are found by the width. Two changes keep the format,
since a walk already looks for every piece at both homes.

- **Both homes.** With five to seven nodes, each piece after a run's first 256 blocks goes to whichever of
  its two nodes has less of the run. That makes four runs in five six nodes wide. The fifth has both homes on one group.
- **Hot copies.** Once a second, a node tells a walker that its chain has come back twice. If the
  counterpart's wait is half a second shorter, the walker copies that lane there. This works on a store of any size.

The rig has a sixteenth of the small rig's bytes, on a busy machine: `kvpact bench --store-nodes 6
--node-mbit 75 --replicas 12 --ranks 1 --slice-bytes 16KiB --slots 4096 --workload agents --rate 2750
--warmup 15 --seconds 25 --seed N`. Seed 3 hits 98.6% even when nothing is shed.

| | Hits, seeds 1, 2, 3 | Busiest over the mean | Reload p50, s | Copies over new blocks |
|---|---|---|---|---|
| Neither | 79.8, 80.4, 89.4% | 1.38-1.46 | 4.1-5.2 | 0 |
| Hot copies | 93.2, 99.9, 94.0% | 1.12-1.33 | 2.0-3.4 | 10-17% |
| The same, with no limit of one a second | 98.3, 96.9, 95.8% | 1.07-1.12 | 1.8-2.2 | 58-71% |
| And from the first return on | 99.9, 88.0, 92.3% | 1.07-1.11 | 1.6-1.7 | 54-73% |
| Both homes | 96.6, 96.9, 98.6% | 1.14-1.20 | 1.4-1.7 | 0 |
| **Both homes and hot copies** | 99.9, 99.9, 98.6% | 1.11-1.13 | 1.2-1.8 | 6-11% |

On the final code, seeds 1, 2, 5, 6 and 7 hit 99.8-99.9%. But another run of seed 1, with three more rigs on its
three cores, shed some reloads and hit 93.4%.

Unlimited copies balance best, but each is one more read on a link that is already full.

With chats at 80% of the inbound links, both homes changed little: reloads took 101 / 371 against 106 / 491.
At three times that load they cost a tenth of the stored blocks (two runs; two more were short of cores). The likely
cause is that a run with two homes has two tickets. So a run is not spread while offloads queue on
all its nodes, which won that tenth back (2,935 blocks a second against 2,945; one run).

## Agents that fork from long prefixes

The busiest of 48 nodes moved 1.74 times the mean. A chain draws one of twelve groups to read a viral
prefix from, and that had two faults.

- Chains that drew the first home's group split between both homes, and the second home's group also got a spare copy.
  So that group was read 1.5 times as much as others. Now a chain that draws a home's group reads that home.
- One walker a second could make a copy, and only to the group that it had drawn. Covering twelve groups takes
  about 35 draws. A viral prefix now allows eight a second.

In `python -m benchmarks.chains.model balance --workload forks`, three hash seeds give 1.49, 2.39 and 2.76 with the first
change alone, and 1.18, 1.35 and 1.34 with both. The run has only 55 requests a group, so chance alone makes about 1.2.
Running nodes gave 1.31 with one rank a replica, and 1.34 with two, which were short of cores. With each of
16 nodes paused in turn, agents kept 92.4% of their hits, and 90.5% at worst.

Choosing homes and copies by each node's recent bytes, as d101ca9 did, was not built. A node that has just
come back looks idle, and would be sent more than promise 6 allows.

## Piece

| Blocks in a piece | Width 4: reload | Offload | Width 6: reload | Offload |
|---|---|---|---|---|
| 8 | 120 / 546 | 322 / 867 | 85 / 352 | 212 / 589 |
| **16** | 86 / 368 | 223 / 735 | 56 / 245 | 173 / 571 |

The runs with 8 were on busier VMs, so they show no more than that 8 gains nothing clear. It can save at
most 8 blocks on the longest lane, which is 14 ms here, and it sends a short transfer to more nodes.

`experiments/links/switches.patch` sets both from the environment.
