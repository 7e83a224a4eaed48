# Figures of release 0.1.0

The performance page of commit aed237f, with its targets, kept for comparison.

## Against the peers

Commit e18d23b, 2 s a run, systems in turn, each in its [best shape](peers.md). Every
run hit 100% of its reloads and gave no wrong answer.

| Blocks/s | 2 MiB | CPU-s/GB | 64 KiB | 4 KiB |
|---|---|---|---|---|
| **kvpact** | **1,244** (1,189-1,261) | 0.75 | **16,677** (16,486-16,702) | **38,174** (36,333-38,314) |
| kvpact at the baseline, 18f3856 | 971 (927-1,119) | 0.84 | 15,723 (15,425-16,145) | 35,399 (34,490-38,950) |
| Valkey 9.1 | 624 (585-719) | 1.36 | 19,166 (19,124-19,841) | 81,759 (70,556-82,170) |
| Valkey + gloo all-reduce | 632 (544-668) | 1.35 | 5,456 (5,375-5,597) | 6,680 (6,596-7,040) |
| Mooncake Store 0.3.13 | 585 (548-610) | 1.50 | 6,822 (6,633-7,099) | 8,462 (8,197-8,616) |
| Bare sockets + checksum, the limit | 1,681 (1,485-1,754) | 0.56 | 61,508 (55,284-67,592) | 305,515 (289,787-329,112) |

Over the baseline that is 28% at 2 MiB, 6% at 64 KiB, and within the noise at 4 KiB.

| Measure | Target | Measured | |
|---|---|---|---|
| Blocks/s, 2 MiB | 2x the best peer | 1.97x (1.65-2.02 by round), 74% of the limit | Missed, narrowly |
| CPU-s/GB, 2 MiB | Within 15% of the limit | 34% above it | Missed |
| Blocks/s, 64 KiB | 1x Valkey | 0.87x | Missed |
| Blocks/s, 4 KiB | 0.7x Valkey | 0.47x | Missed |
| | 3x Valkey + gloo | 5.7x | Met |
| Reload p99 at the load that saturates Valkey | Half of its 66 ms (63-68) | 43 ms (39-44) | Missed |
| Slowest submit | Under 1 ms | 14 ms (0.74 ms of CPU); up to 22 ms (1.3) in the runs below | Missed on shared cores |

Here schedulers share saturated cores, and up to 0.8% of a run's submits took over 1 ms. With a
[core of its own](#cost-to-a-scheduler), a scheduler waits far less. [The data path](data-path.md) says what stands in
the way of the rates.

## Long reloads, overload and one node

Commit 528b6c7, 2 MiB slices; capacity was 1,201 blocks/s (1,167-1,268). Every run here and in the
next table hit 100%, with no refusal and no wrong answer.

| Measure | Target | Measured | |
|---|---|---|---|
| Slowest 128-block reload of 11-12 a run, offloads at half of capacity | 408 ms | 263 ms (261-292) | Met |
| Slowest 1,024-block reload of 3 a run, likewise | 2,913 ms | 1,514 ms (1,492-1,693) | Met |
| Goodput when offered 3x capacity | 90% of capacity | 109% (88-113 by round) | Met, but for one round |
| Reload p99 at that load | 95 ms | 414 ms (351-417); 134 ms (119-155) with `--backlog 2` | Missed |
| One node on 8 cores | 28 GB/s, 14,000 slices/s | 23.7 GB/s (22.0-25.2), 11,300 slices/s | Missed |
| The same on 1, 2 and 4 cores | Near-linear to 8 | 7.5 (7.1-7.9), 14.0 (13.4-14.2), 19.9 (17.2-20.0) GB/s | Missed beyond 2 |

The driver drops an operation for which its pool has no slots. That sheds the overload, so a smaller
pool means shorter waits. It also dropped 31-49 operations in each run of 1,024-block reloads.

| Variant | GB/s | Slowest submit: wall, CPU |
|---|---|---|
| The usual work | 18.5 (17.7-23.3) | 10, 0.8 ms |
| 5:95 mix | 18.9 (18.4-21.7) | 22, 1.3 ms |
| 5:95 with skewed keys (Zipf 1.2) | 19.2 (16.2-19.3) | 11, 1.1 ms |
| Slices of 1,500,001 bytes | 19.7 (16.1-19.9) | 6, 0.6 ms |
| Slices of 128 spans | 17.7 (17.2-18.9) | 6, 0.4 ms |
| 1 rank, 16 replicas | 21.6 (19.6-24.6) | 5, 0.7 ms |
| 4 ranks, 4 replicas | 21.7 (21.1-22.8) | 19, 0.7 ms |
| 16 ranks, 1 replica | 19.9 (19.1-23.1) | 16, 0.7 ms |

## Cost to a scheduler

Commit e18d23b. Each rank has its own core, and each figure is the worst rank's.

| Measure | Target | Measured | |
|---|---|---|---|
| 250 offloads and 104 reloads a second at 2 MiB, beside spinning Python | No refusal | None; all stored and hit | Met |
| Submit, at that load | p99.9 under 100 µs | 205 µs (140-225) | Missed |
| | None over 1 ms | Slowest 324 µs | Met |
| A submit of 4,096 keys | Under 1 ms | Median 566 µs; each run's slowest 877, 972 and 1,030 | Missed in one run |
| One 4 KiB block when idle, submit to verdict | Median under 2 ms | 2.09 ms (2.05-2.16) | Missed, narrowly |
| An executor process | Under 40 MB | 21 MB, and 24 MB for its keeper (shared pages counted in both) | Met |
| | Under 1% of a core when idle | 0.3% (0.3-0.5) | Met |

## Eviction

Prefix hits on the Mooncake FAST'25 conversation trace, on a running cluster of 4 nodes.

| Capacity | Target | Measured | LRU | |
|---|---|---|---|---|
| 31 s of new blocks | 1.5x LRU | 8.0, 8.2% (1.64x, 1.67x) | 4.9% | Met |
| 120 s | 0.95x | 17.8% (1.26x) | 14.0% | Met |
| 600 s | 0.95x | 32.8% (1.00x) | 32.7% | Met |

Simulated scans and agent loops get at least 0.96x LRU. Tiny nodes miss: 1.39x at 31 s with 33
blocks a node, and 0.91x on one synthetic workload with 15. [The journal](eviction.md) has
the commands and the rest.

