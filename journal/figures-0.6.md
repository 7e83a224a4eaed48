# What the fixes of 0.5 and 0.6 cost in speed

Each pair ran in turn on an otherwise idle 32-core AMD EPYC VM, three times after a warm-up, beside release 0.3
(10c6a28). The runs are given in their order. The figures hold all fixes since 0.3; none was timed by itself.

## Loopback

`python -m benchmarks.compare run kvpact --seconds 3` with `KVPACT_SECRET` set, so frames have MACs. Commit 0f9952e is
release 0.5 with those MACs.

| Blocks a second; slices, and `--depth` | 0.3 | 0f9952e |
|---|---|---|
| 2 MiB, 2 (`--capacity 16GiB`) | 1,083, 1,223, 1,158 | 1,131, 1,125, 1,103 |
| 64 KiB, 20 | 20,533, 22,682, 23,203 | 19,204, 19,433, 19,384 |
| 4 KiB, 24 | 38,590, 38,487, 40,080 | 33,106, 34,889, 30,958 |

So large slices have not become slower by a third, as [the noisy runs of 0.4](figures-0.4.md) suggested. Small ones are
about 15% slower.

`kvpact bench --replicas 2 --slice-bytes 64KiB --rate 4000 --seconds 8 --data-dir DIR` stored every block in all runs.

| | 0.3 | 0f9952e |
|---|---|---|
| Offload p50, ms | 11.4, 11.4, 13.2 | 13.8, 14.1, 14.0 |
| Offload p99, ms | 73, 90, 111 | 169, 124, 218 |
| CPU, s a GB | 2.58, 2.66, 3.04 | 3.13, 3.17, 3.24 |

A second set of runs has release 0.6's code (ce9a9ba), on another such VM.

| Blocks a second; slices, and `--depth` | 0.3 | ce9a9ba |
|---|---|---|
| 2 MiB, 2 | 989, 1,062, 1,338 | 1,045, 1,076, 1,140 |
| 64 KiB, 20 | 20,839, 21,235, 24,040 | 18,718, 18,755, 22,077 |
| 4 KiB, 24 | 37,447, 36,526, 36,656 | 33,094, 32,521, 32,464 |
| 4 KiB, 24, `--keys plain` | 24,786, 28,509, 29,762 | 14,386, 16,721, 17,866 |

Small plain keys are about 40% slower. Which fix costs that was not traced.

## Valkey

`kvpact bench --valkey PROGRAM --store-nodes 3 --replicas 2 --slice-bytes 64KiB --rate 1000 --seconds 6`, with no warm-up
run. The first run of 0.3 was the machine's first, and stored 95% with 7 violations. All others stored every block.

| | 0.3 | ce9a9ba |
|---|---|---|
| Offload p50, ms | 674, 41, 44 | 57, 47, 50 |
| Reload p99, ms | 1,561, 81, 112 | 433, 256, 104 |
| CPU, s a GB | 10.8, 6.3, 6.4 | 7.6, 7.2, 7.3 |

## The replicas' links

`kvpact bench` with the options of [the small rig](../docs/bench.md), `--capacity 2GiB`, `--seconds 20`, and
`--replica-mbit` in place of `--node-mbit`. These runs had no warm-up run before them, and no secret.

| Links used; `--replica-mbit` | Commit | Stored, % | Prefix hits, % | Violations | Reload p50, ms | Reload p99, ms | Match p99, ms |
|---|---|---|---|---|---|---|---|
| 54%; 900 | 0.3 | 99.1, 100, 100 | 92, 96, 95 | 0, 0, 0 | 236, 282, 251 | 1,533, 1,908, 1,645 | 183, 176, 153 |
| | 59bf349 | 100, 100, 100 | 99, 99, 98 | 0, 0, 0 | 260, 261, 252 | 1,356, 1,297, 1,355 | 39, 34, 50 |
| 65%; 750 | 0.3 | 90.9, 95.0, 79.8 | 76, 83, 71 | 21, 16, 57 | 300, 308, 242 | 1,675, 1,855, 1,532 | 360, 446, 335 |
| | 59bf349 | 100, 100, 100 | 93, 94, 94 | 0, 0, 0 | 304, 316, 309 | 1,690, 1,939, 1,900 | 47, 38, 59 |
| 81%; 600 | 0.3 | 53.1, 51.9, 44.9 | 49, 50, 49 | 50, 60, 62 | 257, 260, 238 | 1,904, 1,197, 1,705 | 467, 234, 321 |
| | 59bf349 | 100, 99.5, 99.6 | 75, 76, 77 | 0, 0, 0 | 336, 382, 380 | 3,412, 2,082, 2,260 | 82, 78, 74 |

Release 0.3 took a node for sick once, and 59bf349 never.

## Seeds

`python -m simulation --seeds 100000 --part N/5` runs 20,000 seeds.

| Commit | Part | Failed |
|---|---|---|
| 80f26a1 | 0 | Seed 32115, a cause of [K37](bugs/K37-failures-with-no-fault.md) that has since been fixed |
| 59bf349 | 1 | None |
