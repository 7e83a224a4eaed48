# Targets and figures of release 0.3.0

Every run behind [docs/performance.md](../docs/performance.md), at eacf504. They ran on fresh 32-core AMD
EPYC VMs that did nothing else. Waits are p50 / p99 in ms.

## Loopback

`python -m benchmarks.compare run SYSTEM --seconds 2 --settle-seconds 1`, with the options below. There were three
rounds, and each ran every row once. A cell has blocks a second, then the reload p99. A bold run was over its budget
and does not count; the same round then tried shorter queues, as noted. No run had a wrong or a split block. Every reload
hit, but for 2% in two runs of d101ca9's third round. Each version ran its own driver, with today's `rank.py`.

| Work | System and shape | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `--capacity 16GiB` | `kvpact --depth 2` | 1,192; 57 | 1,188; 59 | 1,217; 74 |
| | d101ca9, the same | 1,167; 71 | 1,232; 64 | 1,336; 59 |
| | 18f3856, the same, with no match | 944; 85 | **864; 102**. One replica, depth 3: 832; 77 | 961; 90 |
| | `bare --stores 16` | 1,563; 76 | 1,735; 57 | 1,606; 69 |
| | `valkey --stores 16 --depth 1` | **556; 137**. One replica: 633; 52 | **838; 96**. One replica: 635; 61 | 627; 75 |
| `--slice-bytes 524800 --spans 160` | `kvpact --depth 4` | 3,108; 49 | 3,740; 51 | **3,348; 75**. One replica: 3,184; 30 |
| | d101ca9, the same | 3,075; 48 | 3,702; 44 | 3,619; 44 |
| | `valkey --stores 16 --depth 1` | 2,685; 32 | 2,681; 38 | 2,891; 30 |
| `--slice-bytes 64KiB` | `kvpact --depth 20 --stores 6` | 22,556; 42 | 22,991; 42 | 23,515; 42 |
| | d101ca9, the same | 22,417; 45 | 24,064; 43 | 24,975; 42 |
| | `valkey --stores 8 --depth 4` | 19,206; 18 | 19,145; 17 | 20,888; 18 |
| | `kvpact --depth 12 --stores 6 --keys plain` | 13,195; 49 | 12,600; 37 | 14,587; 27 |
| | aed237f, the same | 14,865; 34 | 15,869; 31 | 16,400; 31 |
| `--slice-bytes 4KiB` | `kvpact --depth 24` | 38,071; 33 | 39,438; 33 | **37,399; 120**. Depth 16: 37,941; 33 |
| | d101ca9, the same | 41,280; 30 | 44,987; 28 | 44,713; 28 |
| | `valkey --stores 8 --depth 48` | 120,816; 26 | 130,223; 23 | 134,336; 22 |
| | `kvpact --depth 24 --stores 6 --keys plain` | 27,993; 40 | 25,797; 41 | 27,110; 40 |
| | aed237f, the same | 33,615; 27 | 35,232; 25 | 37,274; 23 |
| `--capacity 16GiB --stores 1 --store-cores 24-31 --cores 0-23` | `kvpact --depth 2 --replicas 3` | 1,291; 87 | **1,364; 115**. Two replicas: 1,206; 71 | 1,064; 95 |
| | `bare` | 1,263; 79 | 1,343; 68 | 1,356; 74 |

CPU in µs for one operation of 16 blocks of 4 KiB with its match, at depth 24, in the same runs:

| | Ranks | Executors | Nodes |
|---|---|---|---|
| eacf504 | 1,569; 1,521; 1,565 | 3,368; 3,266; 3,412 | 1,127; 1,092; 1,124 |
| d101ca9 | 1,339; 1,205; 1,196 | 3,281; 3,002; 2,986 | 998; 920; 913 |

| Measure | Target | Measured | |
|---|---|---|---|
| 2 MiB against d101ca9 | No worse | 0.97x; the ranges overlap | Not shown |
| 2 MiB against bare sockets; against Valkey | 90%; 2.5x | 74%; 1.88x | **Missed** |
| 2 MiB against 18f3856 | | 1.26x | |
| 160 spans; 64 KiB; against Valkey | 2x; 1.5x | 1.19x; 1.20x | **Missed** |
| Executors' and nodes' CPU, against d101ca9 | Half | 1.15x | **Missed**, and a regression |
| 4 KiB against d101ca9 | | 0.85x | A regression |
| Plain keys at 64 KiB; 4 KiB; against aed237f | 1x | 0.83x; 0.77x | **Missed** |
| One node | 28 GB/s, or the machine's limit | 20.2; bare sockets 22.5 | **Missed** |

[byte-costs.md](byte-costs.md) says what stands in the way.

## The small rig

`python -m benchmarks.links kvpact`, and `valkey` or `mooncake` with `--congestion reno --capacity 4GiB`. With 2 GiB
Valkey had hit only 92% ([links.md](links.md#against-valkey-and-mooncake)); with twice that it hits the ideal 99.9%. The
2-rank rows add `--ranks 2 --slice-bytes 128KiB`, and ran side by side: Mooncake on 22 cores and kvpact on 10. The host held
this VM back at times, for up to 5% of its cores' time in d101ca9's first round, and 1.5% in the others' second.

| | Stored | Hits | Match | Reload | Offload | On time | Times sick | Violations |
|---|---|---|---|---|---|---|---|---|
| eacf504 | 100% | 99.5% | 8.6 / 20 | 70 / 325 | 213 / 794 | 99.5% | 0 | 0 |
| | 100% | 99.5% | 9.3 / 62 | 74 / 448 | 246 / 877 | 99.1% | 0 | 0 |
| | 100% | 99.5% | 8.4 / 19 | 70 / 325 | 213 / 854 | 100% | 0 | 0 |
| d101ca9 | 88.2% | 66.2% | 167 / 1,522 | 568 / 2,384 | 1,474 / 5,176 | 51% | 42 | 1 |
| | 89.9% | 75.3% | 79 / 1,516 | 570 / 2,255 | 1,324 / 4,591 | 55% | 68 | 1 |
| | 86.7% | 68.2% | 214 / 1,538 | 683 / 3,144 | 1,467 / 5,561 | 55% | 42 | 0 |
| Valkey | 100% | 99.9% | 12.5 / 27 | 70 / 463 | 168 / 715 | | | |
| | 100% | 99.9% | 12.3 / 28 | 67 / 390 | 164 / 915 | | | |
| | 100% | 99.9% | 12.7 / 29 | 68 / 436 | 166 / 853 | | | |
| eacf504, 2 ranks | 100% | 99.5% | 8.0 / 25 | 73 / 333 | 218 / 853 | 99.5% | 0 | 0 |
| | 100% | 99.5% | 7.9 / 20 | 69 / 301 | 217 / 834 | 100% | 0 | 0 |
| | 100% | 99.4% | 7.8 / 17 | 71 / 324 | 215 / 843 | 100% | 0 | 0 |
| Mooncake, 2 ranks | 100% | 99.9% | 3.8 / 16 | 98 / 615 | 262 / 1,234 | | | |
| | 100% | 99.9% | 2.3 / 11 | 58 / 366 | 184 / 662 | | | |
| | 100% | 99.9% | 2.1 / 11 | 53 / 395 | 182 / 698 | | | |

The rig's own targets are met in every run: 99.9% stored, hits within 2 points, and waits of 10 / 100, 150 / 700 and
450 / 1,600. Half of the peers' reload p99 is **missed**: it is 0.75 of Valkey's and 0.82 of Mooncake's. The kind of
d101ca9's two violations was not recorded. This benchmark does not judge promise 7, and checks no byte of the peers.

`python benchmarks/calls.py behind` ran in the same rounds. The target of twice idle is **missed**.

| ms | Idle | Behind its own replica's reload | Behind another's | The long reload |
|---|---|---|---|---|
| eacf504 | 6.5; 10.2; 6.5 | 21.5; 29.2; 25.1 | 18.4; 26.6; 17.9 | 196; 210; 201 |
| d101ca9 | 7.1; 6.8; 7.1 | 98.6; 115; 120 | 16.7; 16.5; 20.4 | 167; 177; 200 |

## Other links

The small rig's `kvpact bench` command of [docs/bench.md](../docs/bench.md), with `--capacity 2GiB`. This judges
promise 7 too. Rows with a star ran two at a time, on 16 cores each. An ideal cache hits 99.9%, or 99.6% at `--rate 4250`.

| Options | Link used | Stored | Hits | Match | Reload | On time | Offload | Times sick | Violations |
|---|---|---|---|---|---|---|---|---|---|
| No cap * | | 100% | 99.5% | 5.6 / 13 | 16 / 87 | 99.5% | 20 / 37 | 0 | 0 |
| `--buffer-ms 2` * | 81% | 100% | 99.1% | 8.9 / 24 | 74 / 338 | 98.6% | 238 / 987 | 0 | 0 |
| `--loss 0.01` * | 81% | 100% | 99.1% | 13.8 / 233 | 109 / 504 | 96.7% | 422 / 1,075 | 0 | 0 |
| `--mtu 1500` * | 81% | 100% | 99.1% | 9.5 / 20 | 79 / 342 | 100% | 280 / 1,052 | 0 | 0 |
| `--workload agents --rate 2750 --warmup 15` * | 78% | 100% | 99.9% | 18.4 / 39 | 1,217 / 3,256 | 100% | 51 / 531 | 0 | 0 |
| `--rate 4250` | 88.8% | 100% | 98.8% | 9.4 / 21 | 74 / 379 | 100% | 338 / 1,253 | 0 | 0 |
| | 89.1% | 100% | 97.7% | 9.2 / 21 | 73 / 374 | 100% | 332 / 1,373 | 0 | 0 |
| | 88.8% | 100% | 97.8% | 9.9 / 23 | 78 / 399 | 100% | 322 / 1,304 | 0 | 0 |
| `--rate 4450` | 92.9% | 100% | 95.8% | 11.7 / 28 | 82 / 680 | 100% | 484 / 1,530 | 0 | 0 |
| | 93.0% | 100% | 94.5% | 10.7 / 26 | 84 / 796 | 100% | 453 / 1,392 | 0 | 0 |
| | 92.9% | 100% | 95.3% | 10.2 / 26 | 82 / 644 | 100% | 403 / 1,434 | 0 | 0 |
| `--replica-mbit 600` * | 48% | 46.3% | 48.9% | 9.8 / 435 | 240 / 1,802 | 86% | 1,699 / 6,014 | 2 | 90 |
| The same, alone | 45% | 43.2% | 44.1% | 7.6 / 187 | 124 / 1,624 | 89% | 992 / 3,694 | 0 | 79 |
| The same at 4b10905 * | 79% | 99.0% | 72.0% | 37 / 677 | 437 / 3,581 | 64% | 1,995 / 6,861 | 5 | 25 |
| `--replica-mbit 750` * | 63% | 97.2% | 76.9% | 15.8 / 279 | 282 / 2,002 | 84% | 1,702 / 4,216 | 0 | 9 |
| `--replica-mbit 900` * | 54% | 99.7% | 98.5% | 9.6 / 194 | 271 / 1,383 | 94% | 696 / 1,884 | 1 | 9 |
| The same at 4b10905 * | 54% | 99.9% | 98.7% | 9.6 / 144 | 280 / 1,418 | 95% | 572 / 1,899 | 1 | 3 |

With the nodes' links as the limit, the targets are met: no node sick, and hits within 2 points of uncapped. At 93% use
the rig still has 99% stored, 99% on time and an offload p99 under 3 s, though it loses 4-5 points of hits. The
[scale model](../docs/scale.md) does not reach 99% on time.

**With the replicas' links as the limit the target is missed, and at 600 Mbit/s it is a regression from 4b10905.** The load needs
81% of those links, but over half of the offloads are shed as `overloaded`, and the links stay half empty. All the violations
are of promise 7. The cause is [the window's ceiling](window.md#what-the-ceiling-costs). The run in [links.md](links.md) had 900 Mbit/s. The last five rows
came from a further VM.

## Overload

`python -m benchmarks.links links` and `cores`, three runs each. On links the versions took turns. On cores they ran side by
side, with the next section's runs on the other 24 cores. No run broke an epoch or had a violation; promise 7 is not judged.

| | Carried | Goodput at 3x | At 10x | Hits at 3x | At 10x | Times sick |
|---|---|---|---|---|---|---|
| Links, eacf504 | 4,864 | 98.5; 98.7; 96.6% | 91.0; 90.9; 95.0% | 142; 139; 141% | 111; 111; 133% | 0 |
| Links, d101ca9 | 4,864 | 63; 63; 69% | 69; 63; 58% | 88; 116; 142% | 132; 96; 73% | 83; 65; 79 |
| Cores, eacf504 | 1,898; 2,708; 2,400 | 130; 82; 90% | 96; 60; 76% | 132; 71; 63% | 96; 66; 40% | 0 |
| Cores, d101ca9 | 2,070; 2,393; 2,362 | 73; 63; 68% | 49; 52; 57% | 44; 42; 49% | 27; 17; 17% | 0; 2; 1 |

The target is 90% of goodput and 100% of hits. It is met on links and **missed** on cores. The first ladder on cores
understated the capacity, as a goodput of 130% shows. The other two runs lost 515 and 730 blocks as `node_unhealthy`,
though no node was marked sick.

## Deadlines, prefix hits and the scheduler

`python benchmarks/calls.py deadline`: the longest call took 55.7, 57.3 and 54.6 ms, against a target of 70, and every block
that was owed came. d101ca9's cancels ended by 55.3, 53.3 and 53.3 ms, and kept 0-100% of them, depending on the trouble.

`python -m benchmarks.chains`, one run each, with `--rate 30000`:

| Measure | Target | Measured |
|---|---|---|
| `away --every 3`: hits kept, mean and worst | 90%; 85% | Trace 93.2%; 90.4%. Agents 91.6%; 88.1% |
| `balance`: the busiest node | 1.5 | Trace 1.26; forks 1.31; agents 1.507, a narrow **miss** |
| `eviction --copies 2 --rate 20000` | d101ca9's 1.67 times an LRU's, not run again | 8.4% against 4.9%: 1.7 times |

The forking agents write few new blocks, and their extra copies came to 3.2 times as many.

`python benchmarks/scheduler.py --seconds 10`, three runs, with no wrong block, refusal or call over 1 ms of CPU:

| µs | Median | 99.9th percentile | Longest |
|---|---|---|---|
| A submit beside spinning Python | 57; 43; 48 | 238; 169; 190 | 291; 367; 365 |
| A submit of 4,096 keys | 383; 379; 399 | | 859; 793; 856 |
| A submit while the executor is killed | | | 647; 719; 628 |
| One block offloaded on an idle system | 2,290; 2,200; 2,320 | | |
| One block reloaded | 2,100; 2,040; 2,140 | | |

An executor had 22.4 MB, and used 0.9, 0.9 and 1.2% of a core when idle.
