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

## Piece

| Blocks in a piece | Width 4: reload | Offload | Width 6: reload | Offload |
|---|---|---|---|---|
| 8 | 120 / 546 | 322 / 867 | 85 / 352 | 212 / 589 |
| **16** | 86 / 368 | 223 / 735 | 56 / 245 | 173 / 571 |

The runs with 8 were on busier VMs, so they show no more than that 8 gains nothing clear. It can save at
most 8 blocks on the longest lane, which is 14 ms here, and it sends a short transfer to more nodes.

`experiments/links/switches.patch` sets both from the environment.
