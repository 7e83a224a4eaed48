# K17: offloads were shed where the replicas' own links were the limit

**Found by** the measurements for 0.3 ([window.md](../window.md)). With the replicas' links 81% used, 43% of offloads were stored.

**Cause.** A turn that waits at its replica's link looked like one that waits at the node's. The node's one ceiling fell,
the node served one replica at a time, and it took the backlog for an overload.

**Fix** (`store/replica_links.py`). A job names its replica, by the epoch. If most of a replica's turns are passed by others',
the node takes the links for *uneven*. Each replica then has a ceiling of its own, judged by the time that the node's proven
rate does not explain. A turn during which the node's link idled does not lower the node's ceiling, and the backlog of a replica
whose link is the limit is no queue for others. While no turn passes another, all is as before.

Single runs of 3 nodes and 6 replicas of 4 ranks, on 3 cores of a busy machine (`--slice-bytes 32KiB --rate 1300
--request-blocks 130 --think 3`). Waits are p50 / p99 in ms. No run took a node for sick.

| | Stored | Hits | Match | Reload | Offload | Violations |
|---|---|---|---|---|---|---|
| `--replica-mbit 200` (82% used), before | 44.5% | 51% | 13 / 531 | 246 / 1,671 | 1,041 / 4,265 | 13 |
| After | 100% | 93% | 40 / 156 | 549 / 3,990 | 1,322 / 3,619 | 0 |
| `--node-mbit 400` (84% used), before | 100% | 99.8% | 20 / 89 | 122 / 486 | 301 / 1,100 | 0 |
| After | 100% | 99.8% | 15 / 40 | 110 / 480 | 278 / 1,027 | 0 |

The full small rig on 32 idle cores, three runs each, with the fix before its last two rules for a lone slow replica: at
`--replica-mbit 600`, 99.1-99.8% stored (0.3: 46-53%), hits 78-83% (53-58%), no violation (51-76), no node sick, and an offload p99
of 5.5-5.7 s (3.1-5.1). At `--node-mbit 1200`, 100% stored, no violation, and a match p99 of 21-23 ms (16-20).

**Tried.**

- Replicas' ceilings that always hold stored 100% too, but a slowed or shared link of the node then never seemed full.
- One passed turn as the sign: the simulation's shared link was taken for uneven, and its reloads waited 3-6 s in a flood.
- A sign that expires by the clock: a slow replica that was alone for 2 s brought the bug back.
- A replica's ceiling with no floor: on a path with much jitter it let one tiny turn through at a time. The figures above predate the floor.

**Test.** `tests/store/test_replica_links.py`, on a modelled network at 54%, 65% and 81%. Before, it stored 68-84% at 81%.

**Cost.** One field in `Job`, in protocol 5. A replica that floods its own link should now wait, and be refused by its own queue,
where nodes shed its work before. That case, and the added CPU for each turn, were not measured.

[The figures of the final rule](../figures-0.4.md) were taken afterwards.

## A node that has served only the slow replica

It took its own link for slow, and shed the others' jobs, which alone could show otherwise. Now, if a queue of over 0.5 s is all one replica's,
and that one's turns take twice as long as another's, the other's job is let in and goes first.

| Of the model's five fast offloads | Seeds that store all |
|---|---|
| Let in, at its usual place | 0 of 8: it waited for a minute, and showed nothing |
| First, while only one replica's turns have lately arrived | 11 of 16: the slow turns had yet to show that they were passed |
| First, while the other's turns are slower | 39 of 40. Seed 27 sheds one offload |
| The same, also by the time that the node's link does not explain | 197 of 200 |
| First, while the other's turns are slower, or one of them is late now (kept) | 210 of 210 |

The last seeds failed because the slow replica's turns were still on their way, and so had yet to show in its usual time.

The test is in `tests/store/test_replica_links.py`. If the node's own link is the slow one, a new replica's first job now passes that queue.

The rig of the first table, on 4 cores, once at each rate and just before that last rule:

| `--replica-mbit` | Links used | Stored | Hits | Violations | Nodes taken for sick |
|---|---|---|---|---|---|
| 300 | 56% | 100% | 98% | 0 | 0 |
| 250 | 67% | 100% | 98% | 0 | 0 |
| 200 | 83% | 100% | 92% | 0 | 0 |
