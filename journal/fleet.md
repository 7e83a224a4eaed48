# Running the whole fleet

[docs/scale.md](../docs/scale.md) has the command and the current figures. This has the targets, every
run, and what was learned. Unless a row says otherwise: 240 replicas of 8 ranks, `match`, three etcd
members, 48 nodes on machines of 3 cores, and 17 or 18 ranks on each of 110 machines of 4 cores. Each
row is one run. Rates are blocks a second. Repeated runs have the same seed.

## Targets

| Target | Result |
|---|---|
| The peak: 60,000 offloads and 25,000 reloads a second | Met in three runs, with 8 KiB slices |
| 12 times that | Met in three runs, with 256-byte slices. Version 0.1 broke at 6 |
| Find the next limit, and remove it | Found at 21 times a node's share. **Not removed** |
| Faults: prefix hits above 90% of calm, reload p99 within twice calm | Met in two runs. Version 0.1 kept 57% |
| A rolling restart of 48 nodes, prefix hits above 90% | Met in one run |
| 1,000 machines | Run once, with a node on each |
| Among 1,000, a node's goodput within 10% of that among 48 | Met at 340 blocks a second a node, judged by the share of its load that it served. **Missed** at 1,020, on shared cores: 77% |
| An executor does not pay for nodes that it is not using | Met |
| Shares within 5% | 3.1% at 1,000 nodes, 1.2% at 48 |
| 2 MiB slices at the link's rate | **Missed:** goodput is about 60% of a bare TCP stream's |
| No healthy node is marked sick | Met under load with 2 MiB slices and 60,000-byte packets, with 1% loss too. **Missed** with 1,500-byte packets, among 1,000 nodes, past a node's limit, and after a power loss |
| A node's memory levels off | Met, on one machine |

## Calm runs

| Commit | `--rate` | Slice | Seconds | Stored | Reloaded | Of offloads stored | Prefix hits | Reload p50, p99 ms | Cores a node |
|---|---|---|---|---|---|---|---|---|---|
| 2982e2c | 85,000 | 8 KiB | 40 | 58,762 | 23,029 | 100.0% | 100.0% | 123, 613 | 0.17 |
| c6d5419 | 85,000 | 8 KiB | 40 | 58,822 | 23,054 | 100.0% | 100.0% | 113, 453 | 0.15 |
| c6d5419 | 85,000 | 8 KiB | 40 | 58,847 | 23,052 | 100.0% | 100.0% | 116, 524 | 0.14 |
| c6d5419 | 92,000 | 8 KiB | 24 | 61,973 | 25,041 | 100.0% | 99.1% | 114, 567 | 0.15 |
| c6d5419 | 92,000 | 8 KiB | 24 | 62,498 | 25,558 | 100.0% | 100.0% | 125, 553 | 0.17 |
| c6d5419 | 92,000 | 8 KiB | 24 | 62,554 | 25,518 | 100.0% | 99.6% | 124, 621 | 0.16 |
| 2982e2c | 1,020,000 | 256 B | 15 | 711,006 | 293,438 | 100.0% | 100.0% | 45, 127 | 0.47 |
| c6d5419 | 1,020,000 | 256 B | 15 | 711,403 | 290,559 | 100.0% | 99.3% | 47, 138 | 0.45 |
| c6d5419 | 1,020,000 | 256 B | 15 | 710,125 | 293,074 | 100.0% | 100.0% | 47, 133 | 0.44 |
| c6d5419 | 1,020,000 | 256 B | 15 | 712,579 | 288,202 | 99.8% | 98.4% | 47, 140 | 0.46 |
| bb41083, **16 nodes** | 1,020,000 | 256 B | 15 | 457,861 | 148,189 | 61.7% | 54.4% | 244, 1,445 | 0.83 |

None had a violation. A short chat reloads less than its mix, so `--rate 85000` fell short of the peak, and
the rate was raised. In the last 12x run two machines were still starting their ranks when the load began.
The 12x runs ended before the store was full, so they do not include eviction.

- **The next limit** is still the node's one thread, now at 38,000 blocks a second where it was 9,000. An
  operation now goes to one or two nodes, where it was cut into frames for all 48. The node was not profiled. The rank
  machines could not offer much over 12x, so the limit was found with a third of the nodes. At 36 times
  their share they shed whole operations, and a replica marked one sick 89 times. More nodes are the way past it.
- **Reload p99 at peak doubled**, from 239 ms in version 0.1. The likely cause is that a run comes from one node:
  900 blocks of 64 KiB take 0.15 s on one of these links. The rank machines also held half as many ranks again.
- **Up to 0.1% of blocks are `node_unhealthy` with no node sick.** In the run that we traced, six of the seven
  operations were matches that gave up after about 0.1 s.
- **Idle links closed after 20 s**, which is how often a rank visits each of 48 nodes at peak, so they were
  dialled again all the time. It is now 120 s.
- **Submits** took over 1 ms in 1.8% of calls at peak, nearly all preempted: 35 processes shared 4 cores.

## Faults at peak

Each cell gives prefix hits and reload p99 against their calm values, from the fault until 10 s after it.

| Fault | 2982e2c, `--rate 85000` | c6d5419, `--rate 88000` |
|---|---|---|
| Calm | 99.9%, 553 ms | 99.9%, 593 ms |
| A node pauses for 3 s | 99.4%, 1.39 | 99.6%, 1.22 |
| Eight ranks crash before sending their slices | 98.1%, 1.23 | 98.3%, 1.02 |
| A node flaps seven times | 99.0%, 1.36 | 99.5%, 1.28 |
| A rank machine is cut off for 6 s, which splits two replicas | 98.8%, 1.25 | 98.8%, 1.03 |
| A store machine is cut off for 12 s, and evicted | 98.5%, 1.46 | 97.6%, 1.27 |
| A store machine loses power, and its node starts 3 s later | 98.3%, 1.25 | 97.3%, 0.94 |
| A store machine is destroyed | 97.7%, 1.52 | 97.9%, 1.23 |
| From the first fault on | 98.7%, 1.30 | 98.6%, 1.19 |

The first run reported one violation: no write at the node that had lost power. Its samples had gone with the
power, so the checker now leaves a node without samples unjudged. The second had no violation, and
that node had published 1,101 blocks within 10 s of its start. The second carried 61,400 offloads and 25,200
reloads a second. Promise 2 was not exercised in either run. No rank machine was destroyed, since its history would go with it.

A power loss closes no link, so each replica finds its dead one at first use, and then marks the node sick. In the
second run that happened 103 times over 35 s, although the node was back after 5. The first, whose idle links
closed sooner, had 43. Dialling again before blaming a node for an idle link is the untried fix.

**Rolling restart**, at bb41083 and `--rate 85000`: `--data-dir` on a tmpfs, and `30 stop node:* over=192`.
All 48 nodes resumed with their blocks, and the map never changed. Prefix hits were 98.4% of calm, reload p99
0.96 times calm, and 99.86% of offloads were stored, with no violation. Conversations return after about 3 s
here, so this load says little about old blocks; `kvpact drill rolling-restart` has slower ones.

## 1,000 nodes

| Commit | Nodes | Offered a node | Goodput a node | Prefix hits | Reload p99 ms | Cores a node, an executor | An executor's descriptors, MiB |
|---|---|---|---|---|---|---|---|
| bb41083 | 48, with 12 replicas | 1,017 | 1,010 | 100.0% | 98 | 0.041, 0.065 | 74, 20 |
| bb41083 | 1,000 on 48 machines, formed as the load began | 965 | 784 | 68.2% | 1,617 | 0.048, 0.094 | 384, 24 |
| bb41083 | 1,000 on 48 machines | 946 | 780 | 72.6% | 1,941 | 0.048, 0.093 | 400, 24 |
| bf5a1d7 | 1,000 on 1,000 machines, 1 KiB slices | 328 | 322 | 97.1% | 949 | 0.028, 0.055 | 306, 23 |

No run had a violation. With 21 nodes on 3 cores, the store machines were 80% busy and lost 8% more to the
hypervisor, and most requests had to dial. That run was not repeated with the longer idle time, and no run
lasted until all links were made. The last row has no twin among 48 nodes: it served 98% of what it was offered,
against 99% in the first row. Most of its machines had one core for a node and two ranks, and their network
delays the first packet to a peer by up to seconds. A replica marked a node sick 879 times, of 240,000 pairs.
The busiest node had 12 times the mean of requests, probably for the most popular prompt.

An executor that did nothing for 27 s had 18 descriptors with 48 nodes and with 1,000, 31.6 and 32.8 MiB
resident, and 0.44% and 0.46% of a core. That was at bb41083; links now take 120 s to close.

In a new store of 1,000 nodes, executors learn the first map up to 0.8 s before some nodes do. Those turn them
away, and then go through the ramp. `kvpact status` took 8 s under load.

## 2 MiB slices

Three nodes and eight rank machines. "Bare" is what TCP streams from all eight brought a node, one way.

| Commit | Packets | Loss | Bare, MB/s | Replicas, offered | Goodput a node, MB/s | Of offloads stored | Marked sick |
|---|---|---|---|---|---|---|---|
| 2982e2c | 60,000 | | 449-541 | 2, 56 | 273 | 88.5% | 0 |
| 2982e2c | 60,000 | | | 2, 126 | 230 | 27.8% | 0 |
| 2982e2c | 60,000 | | | 8, 60 | 313 | 96.0% | 0 |
| 2982e2c | 60,000 | | | 8, 115 | 313 | 44.8% | 0 |
| bb41083 | 60,000 | 1% | 412-501 | 2, 40 | 220 | 100% | 0 |
| bb41083 | 60,000 | 1% | | 8, 114 | 293 | 42.2% | Once, before the load |
| f81c53c | 1,500 | | 180-218 | 2, 21 | 103 | 93.1% | **1**, as slow |
| f81c53c | 1,500 | | | 6, 67 | 120 | 28.7% | **3**, as slow |
| f81c53c | 1,500 | 1% | Not measured | 6, 66 | 90 | 21.0% | 0; two epochs ended |

None had a violation. Goodput counts both directions, and the seconds after the load in which work drained. During
the overload with 8 replicas a node's link carried 370 MB/s in and 81 out; we did not trace the difference. Admitted reloads waited 1 to 6 s at
p99. The false "slow" verdicts were one rank's stream moving 0.3 to 0.6 MB/s beside others at 11 to 47. We
guess that TCP starved it. Asking for a second rank's word is the untried fix.

One more run is left out: its nodes took longer to allocate 8 GiB than we had allowed, and the third joined 20 s
into the load. It stored 47%, and the checker, which knew of no join, reported four keys written a second time.

## A node's memory

At ca9929c on one machine: two nodes, each at its share of the peak with 1 KiB slices, for 40 minutes, which
is 77 turnovers. Beside its arena the larger took 22.4 MiB after one minute, 26.8 after 5, 28.8 after 10, 29.4
after 20, and 29.8 after both 35 and 40. It had four links. With 1,920 at peak, nodes took 42 MiB at the median
and at most 82, in runs of under 4 minutes.

## Getting machines

Two requests, for 12 and 15 machines, were refused; later ones were granted, 1,000 included. A second run on the
1,000, with 48 nodes at peak, was lost because its command arrived after `--start-at`.

## Version 0.1

It ran once, on 212 machines with a fixed list; its figures are in `docs/scale.md` at aed237f.

| Expected | Found |
|---|---|
| Short operations would saturate 48 nodes at peak | They did not. A busier loop handles more frames a turn, so four times the load took under twice the CPU |
| 92,160 handshakes would outlast the 0.5 s timeout and feed on themselves | A node accepted its 1,920 in 0.15 s of CPU. After a restart 6% of replica and node pairs timed out, and all recovered |
| The node's deciding thread would be the limit | It was, between 4x and 6x peak, where prefix hits fell to 4.6% |
| One machine would predict the fleet | Only with cores to spare |

### Starved nodes

On one machine, a node gets the same share of the CPU as each of hundreds of executors. It then
misses the timeout, every rank drops its link and dials again, and dialling costs more than the
work did. With 384 ranks on about 4.5 cores, 0.2% of offloads were stored for a whole minute. With
the nodes on separate cores, and the ranks short of them, 88% were. On separate machines, overload
at 6x kept 92%. The timeout was left alone, since it is what makes a paused node's blocks miss fast.

### A lost publish

The starved run also broke promise 2 three times. An offload was agreed `stored` after 3.6 s, and
its blocks were absent 45 s later. An executor dropped a verdict if it had no link to the node at
that moment, so the write expired unpublished. That this was the cause is inferred from the history;
`tests/faults/test_stored_blocks_last.py` reproduces the loss. The first fix kept up to 64 verdicts
for each node, and sent them when the node next answered.

That still lost a verdict which was already in a socket when the link was reset. So verdicts are now
[kept until the node acknowledges them](offload-life.md). The starved run was not repeated.
