# Figures of 0.9

The question: what do [one executor for a machine's ranks](one-process.md) and [the disk tier](disk-tier.md) gain, and which targets are met?
Small slices cost 0.4 to 0.55 times the CPU that they did at release 0.7 (a72ce54). At 640 KiB and 2 MiB the ranges overlap. **Every target for speed is missed.**

All runs are on fresh 32-core AMD EPYC VMs, over loopback, with random contents unless a row says otherwise.

## Blocks a second

`taskset -c 0-15 python -m benchmarks.compare run SYSTEM SHAPE --slice-bytes SIZE --seconds 4`, with `--capacity 16GiB` from 640 KiB. The systems took turns.
The default shape has 2 replicas and 4 stores. Valkey had the benchmark's direct client. A run with * was over its budget, which is 50, 51, 64 and 95 ms
for the four sizes. No run gave a wrong byte, and all hit every block, but for the run of 887, which hit 98.5%.

| Slices | System | Shape | Blocks a second, in order | Reload p99, ms | Median CPU-s a GB |
|---|---|---|---|---|---|
| 4 KiB | 994b1f4 | `--depth 16 --replicas 6` | 79,472; 71,760; 78,452 | 29; 34; 29 | 5.68 |
| | a72ce54 | `--depth 16` | 26,541; 30,155; 33,107 | 29; 34; 27 | 14.67 |
| | Valkey | `--stores 8 --depth 48` | 131,724; 117,470; 146,366 | 23; 27; 21 | 3.21 |
| | Bare | `--stores 16` | 318,493; 312,811; 334,967 | 0.5 each | 1.53 |
| 64 KiB | 994b1f4 | `--depth 14 --replicas 4` | 32,044; 35,332; 25,756 | 40; 38; 40 | 0.91 |
| | a72ce54 | `--depth 12 --stores 6` | 15,892; 17,167; 17,488 | 35; 32; 32 | 1.67 |
| | Valkey | `--stores 16 --depth 4` | 23,467; 28,344; 19,917 | 17; 14; 20 | 1.21 |
| | Bare | `--stores 16` | 78,952; 77,807; 60,915 | 1.4; 1.4; 2.3 | 0.39 |
| 640 KiB | 994b1f4 | `--depth 4` | 3,320; 4,511; 3,538 | 46; 36; 45 | 0.79 |
| | a72ce54 | `--depth 3` | 2,717; 3,143; 3,416 | 49; 49; 40 | 0.91 |
| | Valkey | `--stores 16 --depth 2` | 2,596*; 2,647*; 2,133* | 81; 79; 104 | 1.06 |
| | Bare | `--stores 16` | 4,515; 4,755; 4,607 | 21 each | 0.66 |
| 2 MiB | 994b1f4 | `--depth 2 --replicas 4` | 1,209*; 1,163*; 1,221* | 104; 127; 113 | 0.77 |
| | 994b1f4 | That, with `--replica-machines 8` | 996*; 1,099*; 887* | 128; 106; 103 | 0.92 |
| | a72ce54 | `--depth 2` | 861; 1,055; 1,233 | 88; 70; 69 | 0.83 |
| | Valkey | `--stores 16 --depth 1` | 636*; 740; 549* | 100; 79; 100 | 1.21 |
| | Bare | `--stores 16` | 1,290; 1,494; 1,337 | 80; 57; 81 | 0.71 |
| 2 MiB, second VM | 487dd13 | `--depth 2` | 1,185; 1,169; 1,188 | 58; 63; 56 | 0.68 |
| | 487dd13 | That, with `--replica-machines 8` | 1,136; 1,119; 1,052 | 61; 57; 71 | 0.76 |
| | Valkey | `--stores 16 --depth 1` | 854; 761; 741* | 74; 87; 117 | 0.97 |
| | Bare | `--stores 16` | 1,638; 1,574; 1,673 | 81; 76; 62 | 0.57 |

Four replicas reached 90% of bare sockets at 2 MiB, but over the budget, so that does not count. The row was taken again with two, while a trace ran on cores 24-31.
One earlier run had hinted that a shared executor is slower at 2 MiB. It was faster in all six pairs.

a72ce54 ran in [its earlier shapes](figures-0.8.md), with two replicas, and no others were tried. So its rates at 4 and 64 KiB are not like for like.

One 2 s run of each shape chose those above:

| Slices | kvpact, by depth x replicas | Valkey, by servers x depth | Bare; with 256 KiB chunks and buffers |
|---|---|---|---|
| 4 KiB | 16x2: 34,567. 24x4: 62,167. 16x6: 73,634 | 8x48: 118,722. 8x24 with 4 replicas: 106,744 | |
| 64 KiB | 16x3: 26,305. 20x2 on 6 nodes: 22,335. 14x4: 27,381 | 8x4: 19,182. 16x4: 22,965 | |
| 640 KiB | 2x2: 3,131. 3x2: 3,079. 4x2: 3,490. 2x4: 3,460 | 16x1: 1,957. 16x2: 2,383* | 4,412; 4,095 |
| 2 MiB | 2x2: 1,001. 3x2: 1,081. 4x2: 1,202*. 2x4: 1,183 | 16x1: 617. 16x2: 600* | 1,430; 1,106 |

Submits in the first VM's runs, by the wall clock:

| Slices | Commit | p99, ms | Longest, ms | Over 1 ms, in all three |
|---|---|---|---|---|
| 4 KiB | 994b1f4 | 0.08; 0.10; 0.09 | 4.7 | 117 of 459,355 |
| | a72ce54 | 0.15; 0.13; 0.11 | 4.1 | 37 of 179,618 |
| 64 KiB | 994b1f4 | 0.10; 0.09; 0.12 | 5.4 | 125 of 186,256 |
| | a72ce54 | 0.17; 0.16; 0.15 | 5.6 | 69 of 101,096 |
| 640 KiB | 994b1f4 | 0.24; 0.16; 0.26 | 6.5 | 15 of 22,738 |
| | a72ce54 | 0.43; 0.32; 0.35 | 4.2 | 19 of 18,554 |
| 2 MiB | 994b1f4 | 0.25; 0.33; 0.25 | 5.5 | 15 of 7,175 |
| | a72ce54 | 0.48; 0.36; 0.32 | 2.3 | 5 of 6,291 |

## An idle replica

`python -m benchmarks.targets idle --seconds 4` on 16 cores, in turn. a72ce54 ran a copy of that row.

| Commit | Median, ms | p99, ms | Processes | MiB | Share of a core at rest |
|---|---|---|---|---|---|
| 994b1f4 | 4.48; 3.33; 2.95 | 6.15; 4.92; 4.53 | 9 | 194 | 1.0%; 0.8%; 0.8% |
| a72ce54 | 4.18; 5.63; 5.48 | 6.21; 6.66; 7.34 | 16 | 224 | 4.3%; 3.8%; 4.0% |

## Runs on a starved VM

The second VM's host was short of cores. In the 148 s of the trace rows, the VM's 32 cores waited 2,138 s for the host's, or 45% of their time. In the other rows
below they waited 19%, and in the 2 MiB runs above 1.5%. The first VM waited under 1 s a round. So these runs, one each at 487dd13, do not judge the targets.

| `python -m benchmarks.targets` | Stored | Hit | Hit on time | Reload p99, ms | Violations |
|---|---|---|---|---|---|
| `trace-10`, beside the next three, on 8 cores each | 32% | 4.7% | 1.2% | 6,275 | 1,568 |
| `trace-25` | 35% | 5.6% | 1.4% | 6,177 | 648 |
| `trace-all` | 32% | 7.6% | 1.2% | 6,452 | 555 |
| `trace-50x` | 34% | 8.9% | 2.2% | 6,324 | 3,574 |
| `tiny --seconds 7`, at 6,000, on 16 cores | 27% | 19% | 0% | 1,538 | 9,434 |
| `replica-links`, on the other 16 | 99.3% | 71.6% | 71.1% | 2,080 | 1 |

The violations of `tiny` were all of the rule `failed`; the one example shown was an `overloaded` match. **Which rules the others broke was not kept.**
`small-rig`, `node-loop` and `tiny` as a whole ran past their limits of about a minute, and gave no figure.

Beside the 2 MiB runs, a72ce54 replayed the trace without a disk on 8 cores. It hit 9.4%, with 72% of its reloads on time, and no violation.

## The same rows again

One run each at bae4c31, on a third VM, whose cores waited 2% of their time. The two trace rows had 8 cores each. Beside them `tiny --seconds 7`,
and then `node-loop --seconds 5`, had the other 16.

| Row | Blocks stored or hit a second | Stored | Hit | Hit on time | Reload p99, ms | Violations |
|---|---|---|---|---|---|---|
| `trace-25` | 9,751 | 100% | 20.8% | 19.6% | 51 | 0 |
| `trace-50x` | 9,780 | 100% | 34.7% | 30.1% | 88 | 0 |
| `tiny` at 4,500 | 3,628 | 84% | 82% | 0% | 955 | 0 |
| At 6,000 | 3,520 | 58% | 55% | 0% | 668 | 218 |
| At 13,500 | 3,395 | 22% | 23% | 0% | 1,408 | 1,686 |
| At 27,000 | 1,890 | 7% | 3% | 0% | 2,600 | 1,581 |

All violations were of the rule `failed`, and each run's example was a match refused as overloaded.
A node's loop served 137 chats a second at 640 KiB with one node, and 68 with four, at 98% and 92% hits. At 4 KiB it served 826 and 362, and all hit.

`tiny` had been on time at 4,500 before, so it then ran alone for 5 s on 16 cores, in turn with a72ce54. But that fourth VM was starved too: its cores waited
about as long as they ran. No reload was on time in either release, so **whether 0.9 keeps up with a72ce54's 4,500 is not settled.**

| Commit | Goodput at 3,500 | At 4,500 | Violations a run; their rules were not kept |
|---|---|---|---|
| bae4c31 | 1,516; 2,324; 2,066 | 1,766; 1,509; 2,775 | 1,203-4,367 |
| a72ce54 | No report in 17 s; 310; 296 | 347; 378; no report | 1-2 |

## Rows taken earlier

| Row | Target | Figure | Method |
|---|---|---|---|
| Small rig, reload p99 | 220 ms | 403; 416; 333 ms | 4d39c57, 16 cores, beside the next row |
| Replicas' links capped, hits | 95% | 79.6%; 84.3%; 83.8% | Likewise |
| Tiny requests, 99% on time | 13,500 | 4,500 | [Single runs at 2b38497](one-process.md) |
| Short chats a second of a node's loop | 1,000 | 640 KiB: 183 on one node, 75 over four. 4 KiB: 561 and 217 | Single runs, on 4 cores of a busy machine |
| Adapters at 64 KiB, of the API's rate | 0.9 | vLLM 0.67-0.75. SGLang's reloads 0.87-0.98, and offloads 0.70-0.80 | Three runs, on 4 cores of a busy machine |

[disk-tier.md](disk-tier.md) has the disk's rows, and [compression.md](compression.md) that of capped links.
