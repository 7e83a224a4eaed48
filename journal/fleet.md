# Running the whole fleet

[docs/scale.md](../docs/scale.md) has the command and the current figures. This has the targets, every
run, and what was learned. Each row is one run. Rates are blocks a second, and waits are p50 / p99 in ms.
[links.md](links.md) has the first runs on capped links.

## On capped links

| Target | At eacf504 | |
|---|---|---|
| Calm: 99.5% stored, 99% of prefix hits | 100%; 99.9-100%, in three runs | Met |
| Match 15 / 60 | 26-31 / 99-103 | **Missed** |
| Reload 100 / 400, and 99% on time | 127-137 / 687-804; 80-85% | **Missed** |
| 92% of inbound links, with 99% stored, offload p99 under 3 s and 99% on time | 91.8%, 100% and 1.07 s, but 77% on time. No lower load was run | **Missed** |
| Any 10 s of each fault keep 85% of calm hits | 89.5% at worst | Met |
| No reload ends 20 ms past its deadline | 47 of the 1,096 that reached it did, by up to 65 ms; so did 2 of 410 matches | **Missed** |
| Four times the fleet, with waits within a fifth | Each node moved as much as among 48. The waits were lost | **Not shown** |
| 1,000 machines, with no healthy node sick | 9,066 times by a rank, at de886f7 | **Missed** |
| Find the next limit, and remove it | Found: many ranks dial one node at once | **Not shown to be removed** |

### Where the wait goes

Not to the cores: rank machines were 27% busy, a sleeper woke 1 ms late at p99, and the load generator adds
2 to 3 ms between a match and its reload. With eight replicas a machine, and cores 50% busy, a run gave
32 / 127, 134 / 780 and 77% on time.

- **A round trip.** A UDP packet to a node and back took 8-11 / 24-28 under load, and 2 to 3 when idle. The rest
  is mostly the queue of offloads on the node's link. Trials with a shorter queue left the link idle.
- **The number of round trips.** From the last rank's call to the first report, a match took 20 ms for a new
  chat and 22-26 for a returning one. Behind a shared prompt it took 31-35, which looks like a second round trip.
  It was the same in a run of 190 s, so it is not that prompts take time to learn. We did not find the cause.
- **So the short reloads are late.** Two in five reloads are a prompt's four blocks, with 61 ms for both calls.
  They took 55 / 168, of which 34 had passed before the reload was submitted.
- **Long reloads set the p99.** Those over 512 blocks took 406 / 1,282. Bare TCP brings an idle rank machine
  210-240 MB/s, so the 59 MB of a reload at p99 need 260 ms on these VMs, before any queue.

**Sixteen late completions** at 2ffa5ec were two reloads, of 1,022 and 592 blocks, which hit in full after 4.8
and 2.1 s. Their nodes were healthy, and were sending at a third of their links' rate. The checker counted them
because another node was paused meanwhile. We put their slowness down to the outbound window, which shrank with
the rate that it had itself limited. It is now no smaller than the inbound one, and no calm operation took 2 s.

### The runs with faults

The first had 59 rank machines and `--seconds 337`. At 284 s the network cut off the machine that had six
ranks of replica 8, two of replica 12, and the three replicas between. They ran on, and all their requests
count as misses.

```
24 kill etcd:0-1 for=300
40 pause node:3 for=3
60 pause scheduler:120.2 for=2; 60.9 kill rank:120.2 for=2; 62 crash rank:125.5 point=taken for=2
80 pause node:5 for=2; 81 pause node:6 for=1      # and six more times, 4 s apart
200 switch replica:* over=10
334 retire replica:0
```

It stored 99.2%, and had 24 late completions. Ten operations took over 2 s, five of them with no fault on their own
ranks or nodes. `retire` took 0.7 s.

The second had `--seconds 214`, `--data-dir` on a tmpfs, and `22 kill node:9 for=12; 90 stop node:* over=96`. Node 7
was cut off from 55 to 70 s, and node 4 lost power at 205 s. It stored 99.5%, with no violation. At first the checker
flagged 1,944, because the record of node 4's restart had gone with its power. We described that restart to it.

### On the way: a quarter of the model

12 nodes and 60 replicas on 30 VMs, with links 89% used. Steal is the median and the worst of the
machines. A *control* on the same VMs matters: two sets of VMs differ more than most changes do.

| VMs | Commit | Stored | Hits | Match | Reload | On time | Steal |
|---|---|---|---|---|---|---|---|
| A | 67447bf | 100% | 100% | 26 / 70 | 118 / 851 | 92% | 1 / 8 |
| A | Trial: reloads' window no smaller than offloads' | 100% | 99.6% | 33 / 129 | 145 / 1,038 | 78% | 1 / 38 |
| A | That, with less slack | 100% | 91.8% | 31 / 197 | 124 / 1,080 | 81% | 3 / 41 |
| A | That, with no slack | 99.2% | 90.1% | 31 / 196 | 117 / 907 | 80% | 1 / 42 |
| A | Less slack, and turns twice as long | 100% | 94.5% | 25 / 165 | 101 / 994 | 92% | 1 / 41 |
| B | Trial: one ceiling for both directions; three runs, no control | 100% | 92-100% | 35-39 / 97-214 | 166-224 / 2,308-4,159 | 45-62% | 2-8 / 37 |
| C | ad2ef2e | 100% | 100% | 27 / 65 | 128 / 926 | 85% | 3-5 / 24 |
| C | Trial: a ceiling for each, and turns twice as long | 100% | 100% | 25 / 73 | 99 / 538 | 91% | 1-4 / 12 |
| C | That, four times as long | 100% | 100% | 29 / 78 | 109 / 577 | 84% | 1-5 / 12 |
| C | Twice as long, and a higher quantile of the round trip | 100% | 100% | 33 / 106 | 125 / 664 | 80% | 2-4 / 36 |
| D | 1947314 | 100% | 100% | 26 / 71 | 118 / 1,022 | 86% | 2 / 16 |
| D | Trial: reloads get a lead | 100% | 100% | 25 / 61 | 100 / 595 | 89% | 1 / 17 |
| D | That, with a higher ceiling | 100% | 100% | 27 / 112 | 107 / 609 | 85% | 1 / 37 |
| D | C's second row again | 99.5% | 97.5% | 30 / 414 | 118 / 1,194 | 81% | 1 / 46 |

No answer was wrong. The first of B's runs shed nine reloads, against promise 7. In the last row nodes were
taken for sick 34 times, with 57 flags on promise 7; those that we looked at came from the VM with 46% steal.
In three of A's trials one call took over 100 ms, each time on the VM with 40%.

| Worst 10 s, of calm hits | 67447bf | 1947314 |
|---|---|---|
| A node pauses; two flap | 80%; 67% | 90%; 80% |
| A node is killed; cut off; loses power | 49%; 59%; 71% | 68%; 71%; 82% |
| Ranks crash; a rank machine is lost | 100%; 98% | 103%; 90% |
| All nodes restart in 30 s | 66% | 34%, without etcd |
| Completions over 2 s, in two runs | 402, 176 | 5,395, 8,835 |
| Furthest past a deadline, ms | 111, on a VM with 17% steal; otherwise 53 | 33 |

One node is in a third of this model's chains, so its losses are about four times those among 48. Without etcd
a restart took 5.5 s where it takes 1, since the node waits for etcd as it stops and again as it starts. So two were
away at once. At 67447bf three offloads also failed on a healthy node, all from one VM that was losing 25% of its time.

### Four times the fleet

192 store machines of 4 cores and 120 rank machines of 8. The ranks' histories of both runs were too large for one
transfer, and we gave the machines up before we noticed. We could not afford another try.

| Nodes | Stored, a node | Reloaded, a node | Links in, out | Cores a node: median, most | MiB beside the arena | Worst steal |
|---|---|---|---|---|---|---|
| 48 | 1,337 | 544 | 87%, 36% | 0.46, 0.63 | 42 | 27% |
| 192 | 1,343 | 555 | 88%, 36% | 0.55, 0.72 | 58 | 30% |
| 192 | 1,402 | 527 | 91%, 35% | 0.57, 0.71 | 61 | 38% |

The second run's nodes started while the first run's etcd was still up, and its store was forming until 8 s into
the load. No node crashed, or left its own machine's questions unanswered.

### Many machines

A node and two ranks on each core, 1 KiB slices and no cap.

| Commit | Machines, nodes | Offered | Cores busy | Stored | Hits | Match | Times sick | Pairs of replica and node |
|---|---|---|---|---|---|---|---|---|
| 349f13d | 331, 331 | 30,000 | 29% | 100% | 100% | 83 / 234 | 0 | 0 |
| 349f13d | 331, 993 | 105,000 | 56% | 97.7% | 94.7% | 100 / 510 | 71 | 31 |
| de886f7 | 1,000, 1,000 | 328,000 | 68%, and 8% steal | 86.5% | 68.7% | 294 / 1,622 | 9,066 | 1,431 |

No answer was wrong. The second run had four calls that took over 100 ms. The third had two, 24 flags on promise 7,
and three broken epochs. A run on the 1,000 at the fleet's peak, which is the first row's load for each machine,
was lost because its command arrived after `--start-at`. So we do not know whether 1,000 machines pass when they
are not overloaded. Version 0.2 kept 97% of its hits at the third row's load, with 879 pairs sick, on other VMs.
**That may be a regression.**

**The next limit is the dialling of one node by all ranks.** In the second row, 25 of the pairs had one node, in the
first 3.3 s. In the third, eight nodes had 73% of them. Each of the four that we looked at gained 800 to 1,300
descriptors, and left its own machine's questions unanswered for 4 to 34 s. We take them for the homes of the shared
prompts. Our reading is that handshakes queue, dials time out and are made again, and this feeds on itself. It was
not the network: none of 38,000 UDP round trips took 0.5 s. Since eacf504 an executor dials a second time only if
the first attempt has not connected. That was not run at this size.

## Version 0.2, with no cap

Unless a row says otherwise: 240 replicas of 8 ranks, `match`, three etcd members, 48 nodes on machines of 3 cores,
and 17 or 18 ranks on each of 110 machines of 4 cores. Repeated runs have the same seed.

### Its targets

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

### Calm runs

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

### Faults at peak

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

### 1,000 nodes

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

### 2 MiB slices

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

### A node's memory

At ca9929c on one machine: two nodes, each at its share of the peak with 1 KiB slices, for 40 minutes, which
is 77 turnovers. Beside its arena the larger took 22.4 MiB after one minute, 26.8 after 5, 28.8 after 10, 29.4
after 20, and 29.8 after both 35 and 40. It had four links. With 1,920 at peak, nodes took 42 MiB at the median
and at most 82, in runs of under 4 minutes.

### Getting machines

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
