# Figures of 0.10

The question: what does the finished release do, beside release 0.7 (a72ce54) and the peers? It is level with 0.7 from 640 KiB up, 1.4 times as fast at 64 KiB and 2.2 times at 4 KiB.
**Nearly every target for speed is missed.** Most for disks and faults are met. [An earlier series](#earlier-beside-09) compares it with 0.9.

Runs are on fresh 32-core AMD EPYC VMs with Linux 6.18, over loopback, and are listed in order. `targets` stands for `python -m benchmarks.targets`.
*Waited* is how long the VM's cores together waited for the host's. A quiet round waits about 1 s. Only the first two sections are of the final source; the others name their commits, from the 80 minutes before it.

## Beside the peers

At 4872393: `taskset -c 0-15 python -m benchmarks.compare run SYSTEM --depth D --replicas R --stores S --slice-bytes SIZE --seconds 4`, with `--capacity 16GiB` from 640 KiB.
Old releases ran their own drivers with today's `summary.py`. No run gave a wrong byte, and all hit every block but 0.7's first at 2 MiB (98.8%).
**The first two rounds were somewhat starved:** the three waited 42, 59 and 4 s, in about 255 s each. Nearly every system was fastest in the third.

| Slices | System | D, R, S | Blocks a second | Hit on time | Reload p99, ms | CPU-s a GB |
|---|---|---|---|---|---|---|
| 2 MiB | kvpact | 2, 2, 4 | 1,140; 1,038; 1,196 | 100%; 100%; 100% | 60; 71; 66 | 0.75; 0.78; 0.69 |
| | kvpact 0.7 | 3, 2, 4 | 1,147; 1,164; 1,164 | 98.8%; 100%; 100% | 88; 87; 84 | 0.79; 0.77; 0.78 |
| | Valkey 9.1 | 1, 2, 32 | 703; 749; 761 | 97.3%; 96.6%; 100% | 112; 115; 95 | 1.20; 1.14; 1.14 |
| | Mooncake 0.3.13 | 1, 1, 16 | 517; 515; 572 | 100%; 100%; 100% | 88; 59; 64 | 1.65; 1.65; 1.51 |
| | Bare sockets | 2, 2, 16 | 1,571; 1,548; 1,741 | 100%; 100%; 100% | 63; 69; 81 | 0.60; 0.61; 0.55 |
| 640 KiB | kvpact | 4, 2, 4 | 3,219; 3,423; 3,710 | 100%; 100%; 100% | 45; 46; 50 | 0.82; 0.78; 0.74 |
| | kvpact 0.7 | 4, 2, 4 | 3,249; 3,155; 3,594 | 99.6%; 99.1%; 100% | 61; 63; 53 | 0.87; 0.87; 0.80 |
| | Valkey 9.1 | 1, 2, 32 | 2,627; 2,302; 2,413 | 100%; 100%; 100% | 38; 36; 42 | 0.98; 1.07; 1.12 |
| | Mooncake 0.3.13 | 1, 1, 16 | 1,372; 1,332; 1,685 | 100%; 100%; 100% | 25; 29; 23 | 1.85; 1.88; 1.54 |
| | Bare sockets | 2, 2, 16 | 4,840; 5,119; 5,630 | 100%; 100%; 100% | 21; 18; 20 | 0.62; 0.59; 0.54 |
| 64 KiB | kvpact | 16, 3, 4 | 24,707; 24,391; 30,237 | 100%; 100%; 85.6% | 43; 41; 91 | 1.08; 1.06; 0.92 |
| | kvpact 0.7 | 20, 2, 6 | 17,592; 17,019; 19,709 | 98.6%; 95.8%; 99.6% | 53; 56; 48 | 1.60; 1.59; 1.45 |
| | Valkey 9.1 | 8, 2, 16 | 20,769; 22,754; 25,824 | 100%; 100%; 100% | 33; 31; 28 | 1.37; 1.22; 1.12 |
| | Mooncake 0.3.13 | 1, 1, 4 | 5,500; 5,276; 6,546 | 100%; 100%; 100% | 13; 15; 11 | 4.05; 4.15; 3.44 |
| | Bare sockets | 2, 2, 16 | 58,452; 60,400; 69,016 | 100%; 100%; 100% | 2; 2; 2 | 0.52; 0.50; 0.44 |
| 4 KiB | kvpact | 24, 6, 4 | 62,077; 65,149; 88,110 | 99.5%; 96.2%; 99.1% | 48; 80; 49 | 7.00; 6.57; 5.07 |
| | kvpact 0.7 | 24, 2, 4 | 29,883; 27,413; 40,898 | 100%; 95.3%; 100% | 37; 144; 29 | 14.68; 15.73; 10.98 |
| | Valkey 9.1 | 48, 2, 8 | 99,342; 100,806; 135,697 | 99.6%; 99.6%; 99.9% | 32; 30; 23 | 4.01; 3.97; 3.13 |
| | Mooncake 0.3.13 | 1, 1, 4 | 6,620; 5,444; 8,699 | 100%; 100%; 100% | 15; 15; 12 | 51.54; 59.00; 40.54 |
| | Bare sockets | 2, 2, 16 | 250,797; 265,025; 337,933 | 100%; 100%; 100% | 0; 0; 0 | 1.95; 1.84; 1.44 |

0.9's figures had 1.37 times Valkey at 64 KiB, and these have 1.09. Valkey got a better shape this time, and kvpact one with three replicas, since four were often late. The single runs below give 1.33.

One 2 s run of each shape, at 3ad1a6f on a quiet VM, chose those shapes. The share hit on time is given where it was under 99%. Single runs differ by more than many of these shapes do.

| Slices | kvpact | 0.7 | Valkey | Mooncake | Bare; in 256 KiB chunks |
|---|---|---|---|---|---|
| 2 MiB | 2,2,4: 1191. 3,2,4: 1184 (98%). 2,3,4: 1020 (82%). 3,2,8: 1056 (80%). 1,4,4: 914 | 2,2,4: 936. 3,2,4: 1169. 1,3,4: 918 | 1,2,16: 562. 2,2,16: 559 (1%). 1,2,32: 668 | 1,1,16: 575. 1,2,16: 545 (57%) | 1434; 1385 |
| 640 KiB | 4,2,4: 3752. 5,2,4: 3419 (98%). 3,3,4: 3383. 4,2,8: 2785 (91%) | 3,2,4: 2910. 4,2,4: 3265. 2,3,4: 3218 | 1,2,16: 2057. 2,2,16: 2387 (83%). 1,2,32: 2249 | 1,1,16: 1720. 1,2,16: 1708 | 5837; 4626 |
| 64 KiB | 14,4,4: 31373 (95%). 10,4,4: 27954. 12,4,6: 25751. 8,6,4: 31366. 16,3,4: 32567 | 12,2,6: 19347. 20,2,6: 20283. 32,1,6: 18305. 8,4,6: 17192 | 4,2,16: 21993. 8,2,16: 24406. 4,2,8: 19500. 8,1,8: 21671 | 1,1,4: 6510. 1,1,8: 6500. 1,2,4: 5104 | 66110; 58194 |
| 4 KiB | 16,6,4: 83952. 24,6,4: 99046. 24,6,6: 91942. 16,8,4: 86464. 32,5,4: 72305 (78%) | 24,2,4: 42082. 32,2,4: 38933 (73%). 48,1,4: 32602. 12,4,4: 32987 (93%) | 48,2,8: 150214. 80,2,8: 144691. 48,2,6: 112234 | 1,1,4: 7409. 1,2,4: 6407 | 338569 |

The first working version, 18f3856, took turns with 4872393 at 2 MiB on another, quiet VM. It makes no match. The gain is 1.14 times in the same shape.
A depth of 3, which 0.7 had above, was 1 to 10% faster than 2 here, but once fell under 99% on time.

| Commit | D, R, S | Blocks a second | Hit on time | Reload p99, ms | CPU-s a GB |
|---|---|---|---|---|---|
| 4872393 | 2, 2, 4 | 1,033; 1,000; 1,327 | 100% each | 69; 71; 64 | 0.82; 0.85; 0.65 |
| | 3, 2, 4 | 1,076; 1,096; 1,337 | 98.7%; 99.1%; 100% | 98; 81; 71 | 0.83; 0.82; 0.67 |
| 18f3856 | 2, 2, 4 | 888; 908; 1,008 | 100% each | 90; 78; 74 | 0.92; 0.88; 0.79 |
| | 3, 1, 4 | 788; 836; 1,040 | 100% each | 64; 66; 70 | 0.99; 0.93; 0.74 |

| kvpact's submits | p99, ms | Longest, ms | Over 1 ms |
|---|---|---|---|
| 2 MiB | 0.27; 0.41; 0.37 | 2.5 | 7 of 6,744 |
| 640 KiB | 0.24; 0.31; 0.26 | 4.6 | 26 of 20,705 |
| 64 KiB | 0.12; 0.12; 0.11 | 4.3 | 63 of 158,672 |
| 4 KiB | 0.09; 0.09; 0.08 | 5.1 | 161 of 430,571 |

## Idle and tiny

In the same rounds, on 16 cores: `targets idle --seconds 4`, and the `kvpact bench` command of `targets tiny` for 5 s. The part of each round that held them waited 16, 19 and 0.2 s.

| | 4872393 | 0.7 |
|---|---|---|
| Idle, median and p99, ms | 3.69, 5.03; 3.61, 4.99; 3.31, 4.93 | 4.82, 6.29; 4.84, 6.39; 4.32, 5.55 |
| MiB, and share of a core at rest | 192; 1.1%, 0.9%, 0.9% | 206; 3.6%, 4.1%, 3.1% |
| Tiny at 4,500: goodput, and reloads on time | 4,196, 10%; 4,387, 68%; 4,407, 97% | 804, 0%; 2,479, 23%; 4,377, 90% |
| At 6,000 | 3,918, 35%; 4,218, 35%; 5,462, 4% | 841, 0%; 596, 0%; 1,859, 3% |
| At 13,500 | 3,387, 7%; 3,219, 5%; 5,206, 24% | Not run |

The first two runs at 13,500 broke the rule `failed` 1,013 and 890 times. No other run had a violation. No rate under 4,500 was tried, so none had 99% on time.
The idle request took 2.6 ms in the earlier series, on another VM. The two commits were not run in turn.

## The trace

`targets ROW --trace FILE`. At 000f370, four ran at once on 8 cores each. **That was a mistake:** on time they did worse than with two at once, and the host was short of cores too.
Batches A waited 312, 226 and 25 s, and batches B 665, 12 and 3 s, in about 137 s each. Two rows then ran again at 1a28fc9, on 16 cores each (C), which waited 0.5, 1 and 51 s.

| Row | Batch | Hit, % | Hit on time, % | Reload p99, ms |
|---|---|---|---|---|
| `trace-0` on 0.7 | A | 9.73; 9.78; 9.77 | Not reported | 83; 37; 24 |
| `trace-0` | B | 9.81; 9.81; 9.78 | 8.92; 9.81; 9.78 | 75; 21; 21 |
| `trace-10` | A | 17.24; 17.43; 17.44 | 12.88; 16.30; 16.55 | 300; 49; 45 |
| `trace-25` | B | 20.33; 20.91; 20.86 | 7.54; 20.37; 20.29 | 2,249; 41; 42 |
| `trace-all` | A | 29.53; 31.68; 31.59 | 20.19; 22.74; 27.93 | 4,567; 98; 65 |
| | C | 31.68; 31.67; 31.68 | 31.57; 31.38; 29.87 | 34; 37; 56 |
| `trace-50x` | B | 24.24; 34.68; 34.68 | 2.86; 32.64; 32.65 | 11,232; 53; 54 |
| | C | 34.68; 34.68; 34.68 | 34.41; 34.17; 32.59 | 35; 39; 58 |
| `trace-10`, `-25` and `-all`, once each with `--disk-capacity 252000KiB` | B | 16.51; 18.54; 16.91 | 9.25; 18.16; 16.75 | 191; 40; 34 |
| The same with `2520000KiB` | A | 17.30; 21.22; 34.49 | 13.00; 18.13; 28.57 | 329; 67; 80 |

In the first, starved batches, `trace-all` and `trace-50x` had 1,103 and 5,044 violations of the rule `failed`. The examples shown were offloads shed as overloaded. No other run had any.
With disks of 5 times the memory, writing a quarter hit more than writing everything. The likely reason is that a short budget goes to the prompts that return.

## Capped links

At 628c40c, on a quiet VM: `targets small-rig`, `targets replica-links` and `python -m benchmarks.links valkey`, in turn on 16 cores. Valkey had the machine's BBR.

| Row | System | Hit, % | Reloads on time, % | Reload p99, ms |
|---|---|---|---|---|
| `small-rig` | kvpact | 99.5; 99.5; 99.4 | 100 | 328; 385; 343 |
| | 0.7 | 99.5 each | 100 | 330; 327; 306 |
| | Valkey | 92.9; 92.4; 90.6 | | 583; 447; 538 |
| `replica-links` | kvpact | 84.7; 80.3; 81.1 | 96.0; 95.9; 96.4 | 2,239; 2,018; 2,013 |
| | 0.7 | 78.7; 82.1; 81.3 | 91.2; 90.7; 85.7 | 2,653; 2,518; 2,629 |

Meanwhile `targets full-links --rates ...` had 8 other cores, with `--contents bfloat16` for 0.10. There was no violation.

| System | Rate | Stored or hit a second | Hit, % | Reloads on time, % |
|---|---|---|---|---|
| kvpact | 2,100 | 2,155; 2,153; 2,150 | 99.8 | 100 |
| | 2,240 | 2,165; 2,176; 2,175 | 95.6; 97.0; 97.0 | 98.5 |
| | 2,400 | 1,983; 1,974; 1,982 | 67.8 | 100; 95.6; 100 |
| | 5,040 | No report within the 130 s for all four; 2,084; 2,080 | 39.0; 38.3 | 98.1; 96.2 |
| 0.7 | 1,500 | 1,640; 1,637; 1,637 | 99.9 | 100 |
| | 1,600 | 1,520; 1,517; 1,521 | 96.4 | 100 |
| | 5,040 | 1,415; 1,487; 1,457 | 27.6; 32.7; 30.7 | 91.3; 96.8; 95.7 |

Best against best is 1.33 times, under the target of 1.4. But each rate draws other requests, and at 1,500 more of them are reloads, whose direction is not full.
The most stored a second is 1,614 against 1,080, or 1.49 times. Under the same overload it is 1.43 times.

## Disks and faults

At 29bb31c. The first three rows ran alone. The others ran eight at a time, on 4 or 5 cores each, in rounds that waited 123, 6 and 37 s of 190. No drill had a violation.

| Command or module | Figure | Runs |
|---|---|---|
| `targets disk-reads` | GB/s, and fio's | 2.67, 2.58; 2.98, 3.20; 3.07, 3.19 |
| `etcd_load rest join die` | etcd's cores at rest | 0.43; 0.36; 0.36 |
| | Seconds to start, join and die | 5.5, 5.9, 13.7; 4.2, 8.8, 14.9; 4.4, 5.7, 13.6 |
| `targets power-cut` | Hit | 100% each |
| `drill slow-node --store-nodes 8` | Hits kept at 10 Mbit/s; all were with a stutter or a stop | 98.7%; 100%; 98.7% |
| | p99 at 10 Mbit/s, with a stutter, and stopped, ms | **146**, 53, 49; 37, 49, 39; 47, 52, 50 |
| `drill lossy-rack` | Hits kept, p99, and p99 when stopped | 100%, 30, 35; 100%, 24, 24; 99.9%, 36, 28 |
| `drill two-copies` | Seconds to copy again, in etcd and on a list; none missed | 11.4, 12.0; 10.2, 11.9; 10.4, 12.2 |
| `copier --gbit 10 --join --bytes 4GiB` | Of the link | 91%; 93%; 94% |
| `upgrade --nodes 8` | Old and new replicas' hits, % of calm | 98.8, 99.0; 99.0, 99.0; 98.7, 98.7 |
| That with `--gap 0` | | 84.9, 84.2; 88.9, 82.4; 79.6, 86.4 |
| `fleet_faults reboot` | Seconds in which offloads fail | 3.6; 3.6; 3.5 |
| `fleet_faults etcd-rack` | New maps; all blocks outside the rack hit | 0 each |
| `targets viral` | The busiest node over the mean | 1.06 each |
| `chains.model viral --nodes 400 --replicas 800 --racks 10`, on one core | Its questions and bytes, with `--blocks 4 20` and `16 20` | 1.13, 1.25; 1.14, 1.22 |
| `many_links` | Longest idle turn, ms | 1.5; 3.6; 1.2 |
| | Seconds to its full share, with no relapse | 4.7; 4.6; 4.7 |
| | Times its usual work, and messages | 1.30, 3.14; 1.32, 3.23; 1.31, 2.95 |
| | Long walks lost in the flood; it was never taken for sick | 0; 357; 571 |
| `many_nodes` | An offload to four new nodes and to one, ms; none was blamed | 41, 31; 35, 29; 40, 30 |

The model with 1,000 nodes or `--blocks 200 100`, and `targets lost-rack` as a whole, did not end within the 190 s given.
So that row's two cases in etcd ran at 1a28fc9, on 8 cores. All three runs kept 83.4% and 91.7% of the hits. No new chain failed, and the slowest took 0.86 s.

## Security, peeks, a node's loop and the adapters

At 1a28fc9, in rounds that waited 1, 0.4 and 6 s. `taskset -c 0-15 python -m benchmarks.security --seconds 2.5` gave these GB/s. The share hit on time is given where it was under 99%.

| Slices | Neither | Secret | Encryption | Both |
|---|---|---|---|---|
| 64 KiB | 15.1; 17.9; 18.2 | 12.7; 13.5; 14.0 | 12.4; 10.9; 13.4 (79%) | 9.4 (98.6%); 11.1 (97.6%); 11.0 |
| 2 MiB | 21.1; 19.9; 16.5 | 16.2; 18.8; 15.8 | 14.4; 14.8; 16.8 | 12.8 (97.1%); 12.7; 13.5 |

Meanwhile `benchmarks.peeks` had 8 other cores. Then `node-loop` on 8, SGLang's adapter on 10 and the lost racks ran side by side.

| | Runs |
|---|---|
| A peek at 16, 64, 256 and 2,048 blocks, median ms | 1.5, 2.5, 2.7, 5.5; 1.8, 2.1, 3.2, 5.7; 2.0, 2.5, 2.3, 5.0 |
| Through the gateway | 2.2, 2.5, 3.5, 7.2; 2.1, 2.5, 4.5, 9.5; 2.3, 3.7, 2.6, 5.7 |
| `targets node-loop --seconds 5`, 640 KiB on one node: chats a second, and hits | 174, 100%; 90, 75%; 171, 98% |
| On four | 56, 71%; 89, 99%; 83, 98% |
| 4 KiB on one and on four; all hit | 925, 389; 938, 410; 967, 431 |
| `sglang_adapter.py --repeats 3`, idle scheduler: offloads and reloads over the API's, 64 KiB | 0.88, 0.91; 0.92, 0.94; 1.00, 1.04 |
| 2 MiB | 0.95, 1.00; 1.04, 1.06; 1.08, 1.05 |
| `vllm_adapter.py --steps 0`, likewise: 64 KiB, one prefix | 0.62, 0.48; 0.62, 0.54; 0.61, 0.50 |
| Eight prefixes | 0.63, 0.58; 0.63, 0.66; 0.60, 0.52 |
| 512 KiB | 0.58, 0.68; 0.63, 0.64; 0.62, 0.66 |
| 2 MiB | 0.58, 0.67; 0.54, 0.68; 0.58, 0.75 |

vLLM's rows are of 4872393, on two cores of a busy machine: on the VM it had been started offline, without its model's configuration.

Not taken again: `targets workloads`, Mooncake's disk tier and its run on the small rig, the coder's speed, compression's cost where cores are the limit, and vLLM's time to the first token.

## Earlier, beside 0.9

The question: is the main job as fast as in 0.9 (cb55796)? **With small slices it is not.** [unused-features.md](unused-features.md) says why, and what was won back.
Every target for speed that [0.9 missed](figures-0.9.md) must count as still missed. Valkey, bare sockets, the capped links and the adapters' rates were not run again at that point.

All runs are on fresh 32-core AMD EPYC VMs, over loopback, one VM for each table. Runs are in order. The releases took turns.

### Blocks a second

`taskset -c 0-15 python -m benchmarks.compare run kvpact --seconds 4 --slice-bytes SIZE`, in 0.9's best shapes: `--depth 16 --replicas 6` at 4 KiB,
`--depth 14 --replicas 4` at 64 KiB, and with `--capacity 16GiB`, `--depth 4` at 640 KiB and `--depth 2` at 2 MiB.
A run with * was over its budget. No run gave a wrong byte.

| Slices | Commit | Blocks a second | Reload p99, ms | CPU-s a GB |
|---|---|---|---|---|
| 4 KiB | cb55796 | 68,815; 78,120; 88,307 | 35; 30; 27 | 6.35; 5.54; 4.99 |
| | 47d18c8 | 59,792; 80,451; 77,542 | 46; 28; 29 | 6.96; 5.47; 5.71 |
| 64 KiB | cb55796 | 18,795*; 28,594; 36,354 | 60; 46; 40 | 1.35; 0.99; 0.81 |
| | 47d18c8 | 26,743*; 29,840*; 27,947 | 201; 129; 46 | 1.04; 0.97; 1.04 |
| 640 KiB | cb55796 | 3,516; 3,725; 4,255 | 55; 44; 39 | 0.73; 0.74; 0.66 |
| | 47d18c8 | 3,786; 3,269; 3,763 | 43; 50; 43 | 0.71; 0.84; 0.74 |
| 2 MiB | cb55796 | 1,224; 1,180; 1,152 | 73; 61; 75 | 0.67; 0.72; 0.74 |
| | 47d18c8 | 1,292; 1,152; 1,320 | 61; 68; 60 | 0.65; 0.74; 0.65 |

The two long tails at 64 KiB looked like a new fault, so that row was taken fifteen times more. Both releases have such runs.

| Slices | Commit | Blocks a second | Median | Reload p99, ms |
|---|---|---|---|---|
| 4 KiB | cb55796 | 72,436; 62,475; 73,695; 88,317; 81,616 | 73,695 | 30; 35; 37; 27; 28 |
| | 0f74fd0 | 60,718; 64,116; 68,956; 86,392; 73,353 | 68,956 | 36; 34; 33; 27; 30 |
| 64 KiB | cb55796 | 27,606; 30,013; 28,577; 25,884; 25,766*; 27,928; 25,718*; 25,245*; 26,175*; 30,067; 36,323*; 33,266; 29,820*; 32,588; 32,132 | 28,577 | 44-48; with *: 59; 52; 139; 108; 88; 74 |
| | 0f74fd0 | 27,034; 24,433; 24,319; 24,135; 25,318; 27,536*; 22,958*; 26,272; 24,191*; 31,983*; 35,067; 32,043; 24,782*; 25,715; 26,948 | 25,715 | 43-50; with *: 58; 53; 53; 84; 53 |
| 2 MiB | cb55796 | 1,088; 1,149; 981; 1,092; 895 | 1,088 | 60; 63; 76; 64; 75 |
| | 0f74fd0 | 1,160; 984; 1,181; 1,101; 1,116 | 1,116 | 73; 84; 59; 82; 64 |

A VM's speed drifts within a minute, so a third series ran in the order new, old, old, new, a few seconds apart:

| Slices | Commit | Blocks a second | Median | Reload p99, ms |
|---|---|---|---|---|
| 4 KiB | cb55796 | 53,678; 61,622; 65,254; 66,169; 60,627; 62,787 | 62,204 | 48; 38; 37; 36; 36; 37 |
| | 0e3c68c | 51,924*; 56,774; 63,381; 64,587; 62,301; 56,684 | 59,538 | 52; 40; 36; 35; 40; 40 |
| 64 KiB | cb55796 | 27,501; 20,920*; 21,937; 19,426*; 25,795; 26,763 | 23,866 | 47; 66; 51; 55; 51; 50 |
| | 0e3c68c | 26,385; 23,850*; 21,784*; 23,915*; 25,533*; 27,756* | 24,724 | 46; 55; 53; 52; 202; 138 |

Against 0.9, the three series' medians are -1%, -6% and -4% at 4 KiB, and -2%, -10% and +4% at 64 KiB.
Of 24 runs each at 64 KiB, 12 of 0.10's were over the budget and 9 of 0.9's. Four and two had a p99 over 100 ms, for a reason that was not found.

All runs hit 99.9% or more, but for two of 0.10's eight at 2 MiB: that of 1,292 hit 98.9%, and that of 984 hit 98.6%. Why was not found.
None of 0.9's eight did so, though one in its own figures did.

### Short requests

`python -m benchmarks.targets idle --seconds 4`, and `tiny --seconds 5 --rates 3500 4500`, on 16 cores of the first table's VM. There was no violation.

| | cb55796 | 47d18c8 |
|---|---|---|
| Idle match and reload, median, ms | 5.46; 2.55; 2.52 | 2.74; 2.54; 2.57 |
| Its p99 | 9.90; 3.38; 3.83 | 3.99; 4.30; 3.66 |
| Executor and keepers of 8 ranks, MiB | 181; 181; 181 | 191; 191; 191 |
| Their share of a core at rest | 0.9%; 0.7%; 0.8% | 0.8%; 0.8%; 0.8% |
| Tiny requests on time, at 3,500 blocks a second | 99.8%; 99.9%; 99.8% | 99.7%; 99.9%; 99.9% |
| At 4,500 | 1.0%; 98.2%; 97.2% | 99.3%; 99.5%; 94.9% |

In the first round the VM's cores waited 24 s and 7 s for the host's, and later under 1 s.

### CPU time of a chat's turn

`taskset -c N python benchmarks/request_cost.py OLD NEW --seconds 12 --node-blocks 512 OPTIONS`, all rows at once. Each cell is 6256ce1 over cb55796.

| Options | Schedulers | Executor's loop | Nodes' loops | All | 0.9's median, ms |
|---|---|---|---|---|---|
| None: 16 blocks of 4 KiB | 1.07; 1.03; 1.05 | 1.06; 1.03; 1.05 | 1.04; 1.01; 0.99 | 1.05; 1.03; 1.03 | 5.4 |
| `--prompt 16` | 1.06; 1.06; 1.05 | 1.03; 1.05; 1.03 | 1.07; 1.07; 1.04 | 1.05; 1.06; 1.03 | 7.8 |
| `--etcd` | 1.06; 1.07; 1.05 | 1.01; 0.99; 1.00 | 1.07; 1.01; 1.03 | 1.05; 1.02; 1.01 | 5.9 |
| `--etcd --prompt 16` | 1.05; 1.04; 1.06 | 1.00; 1.01; 1.02 | 1.07; 1.09; 1.06 | 1.03; 1.05; 1.04 | 7.8 |
| `--blocks 2 --prompt 1 --slice-bytes 16384` | 1.07; 1.04; 1.05 | 1.07; 1.05; 1.04 | 1.07; 1.06; 1.04 | 1.07; 1.05; 1.04 | 5.7 |
| That, with `--etcd` | 1.08; 1.06; 1.08 | 1.05; 1.05; 1.07 | 1.10; 1.06; 1.08 | 1.08; 1.06; 1.08 | 6.9 |
| `--depth 8 --chats 2 --node-blocks 4096` | 1.06; 1.04; 1.07 | 1.04; 1.04; 1.07 | 1.02; 1.03; 1.09 | 1.03; 1.04; 1.08 | 3.6 |
| `--slice-bytes 65536` | 1.08; 1.05; 1.08 | 1.04; 1.04; 1.14 | 1.07; 1.08; 1.20 | 1.04; 1.04; 1.11 | 13.8 |
| `--slice-bytes 2097152 --blocks 4 --chats 1` | 1.05; 1.04 | 1.05; 1.09 | 1.06; 1.09 | 1.01; 1.03 | 57 |

The first run at 2 MiB gave no figure within its minute.

### Starting, and at rest

Three runs each, on a busy machine and not on a fresh VM.

| | cb55796 | 47d18c8 |
|---|---|---|
| A node of 16 MiB answers after, ms | 293; 196; 181 | 236; 345; 257 |
| Its own memory, MiB | 33.0 | 34.7 |
| Its share of a core at rest | 0.78%; 0.74%; 0.69% | 0.97%; 0.85%; 0.82% |
| A lone rank is ready after, ms | 225; 210; 195 | 166; 223; 221 |
| Its executor's resident memory, MiB | 34.8 | 36.5 |

### 100 nodes join 1,000

`python -m benchmarks.etcd_load join` at 6256ce1, after each round of the CPU times. The target is 15 s.

| The store formed in | The join ended in | Maps | etcd's cores | In that round the VM's cores ran, and waited for the host's |
|---|---|---|---|---|
| 16.3 s | **Not within 60 s** | 6 | 3.03 | 1,154 s and 1,648 s |
| 6.4 s | 9.3 s | 5 | 0.99 | 570 s and 113 s |
| 6.1 s | 8.4 s | 4 | 0.94 | 551 s and 107 s |

No node was evicted.
