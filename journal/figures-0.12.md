# Figures of 0.12

The question: what did the new rules cost, beside release 0.11 (1fe38c64)? Nothing that three runs can show: the two releases' ranges overlap in every rate below, and 0.12's executors take 4% less memory.
The medians are lower at 64 KiB, by 7%, and for tiny requests, by 3 to 13%. No load here has an expiry, a tenant or second copies, so the cost on those paths is not measured.

Runs are on fresh 32-core AMD EPYC VMs over loopback, and are listed in order. The two releases took turns. Each section had its own VM, and names its commit, which is from the last hour of the work.
`targets` stands for `python -m benchmarks.targets`. Except beside the peers, two rows ran at once, on 16 cores each.

## Beside the peers

At dfd1e8f6: `taskset -c 0-15 python -m benchmarks.compare run SYSTEM --depth D --replicas R --stores S --slice-bytes SIZE --seconds 3`, with `--capacity 16GiB` from 640 KiB.
[rates.csv](../benchmarks/charts/rates.csv) has every run. None gave a wrong byte. The shapes are [those of 0.10](figures-0.10.md), and were not searched again.

The first working version, 18f3856, took turns with f854bb11 on another VM, at 2 MiB in the shape 2, 2, 4, for 4 s a run. It made 896, 884 and 940 blocks a second, with a reload p99 of 89, 100 and 81 ms.
Release 0.12 made 1,007, 960 and 988, with 65, 73 and 75 ms. Both hit every block.

## Capped links

At 1ed8760c. No run had a violation.

| Row | Release | Hit, % | Reloads on time, % | Reload p99, ms |
|---|---|---|---|---|
| `small-rig` | 0.12 | 99.5 each | 100 | 334; 339; 341 |
| | 0.11 | 99.5; 99.1; 99.5 | 100 | 337; 337; 347 |
| `replica-links` | 0.12 | 83.5; 80.9; 81.8 | 94.4; 96.4; 97.5 | 2,040; 2,092; 2,352 |
| | 0.11 | 83.3; 82.0; 82.1 | 95.0; 93.3; 98.0 | 2,211; 2,009; 2,038 |

At dfd1e8f6, calm and with `--faults '15 kill rack:3'`. The host was short of cores in 0.11's first round.

```sh
kvpact bench --store-nodes 24 --racks 12 --etcd --node-mbit 100 --capacity 200MiB --replicas 24 --ranks 1 --slice-bytes 16KiB --slots 2048 \
    --rate 21900 --request-blocks 300 --think 3 --recompute-rate 2929688 --warmup 25 --seconds 25
```

| | Release | Hit on time, % | Reloads on time, % | Violations, all of the rule `late` |
|---|---|---|---|---|
| Calm | 0.12 | 95.5; 96.2; 96.2 | 96.7; 96.6; 95.8 | 0 |
| | 0.11 | 96.4; 95.2; 94.4 | 98.1; 96.5; 97.4 | 0 |
| A lost rack | 0.12 | 87.4; 85.4; 86.4 | 94.0; 91.0; 92.1 | 76; 94; 67 |
| | 0.11 | 86.5; 87.3; 86.6 | 91.4; 92.1; 93.6 | 65; 70; 74 |

So a window for each path costs a calm store no hits. A lost rack costs what it did.

## Short requests, full links and a power cut

At a186d7dd, before the window for each path: `targets idle --seconds 4`, `tiny --seconds 5`, `node-loop --seconds 6`, `full-links --options='--contents bfloat16'` and `power-cut`.

| | 0.12 | 0.11 |
|---|---|---|
| Idle, median and p99, ms | 4.50, 8.75; 4.79, 8.82; 4.61, 7.97 | 4.12, 11.29; 4.55, 7.49; 4.49, 9.83 |
| Tiny at 4,500: stored or hit a second | 4,062; 3,671; 3,836 | 4,086; 4,188; 3,933 |
| At 6,000 | 4,072; 3,643; 3,965 | 4,074; 4,279; 3,944 |
| At 13,500 | 2,806; 2,581; 3,500 | 3,214; 2,910; 3,449 |
| Violations at 13,500; the others had none | 6,242; 10,523; 1,391 | 1,626; 10,424; 722 |
| Chats for a second of a node's loop, 640 KiB on one node and on four | 127, 54; 137, 55; 117, 46 | 129, 60; 96, 54; 122, 49 |
| The same at 4 KiB | 779, 320; 746, 315; 726, 312 | 781, 318; 730, 310; 754, 316 |
| Full links at 2,100: stored or hit a second | 2,162; 2,154; 2,152 | None within our limit of 70 s; 2,157; 2,156 |
| At 2,240 | 2,168; 2,143; 2,158 | None; 2,171; 2,166 |
| Hits after the power cut | 100% each | 100% each |

We did not keep which rule the overloaded runs broke. So the load of 13,500 ran three more times on each release, alone on a VM, with 0.12 at 1e49abb7.
Only the rule `failed` was broken: 0, 1,715 and 0 times by 0.12, and 0, 0 and 888 times by 0.11. The first example of each was a match that ended as `overloaded`. No run gave a wrong answer.

## The trace

At 1a44c172: `targets ROW --trace FILE`. No run had a violation. Release 0.11 was not run.

| Row | Hit, % | Hit on time, % | Reload p99, ms |
|---|---|---|---|
| `trace-0` | 9.81; 9.80; 9.79 | 9.81; 9.80; 9.79 | 20; 20; 19 |
| `trace-10` | 17.43; 17.41; 17.41 | 17.34; 17.36; 17.33 | 30; 28; 30 |
| `trace-25` | 20.87; 20.83; 20.85 | 20.52; 20.66; 20.50 | 37; 34; 38 |
| `trace-all` | 31.66; 31.67; 31.68 | 30.67; 30.79; 31.23 | 46; 46; 41 |

## Not taken again

The table of faults and size, reads from disk, the adapters' rates, the cost of a secret, the scale models, Valkey on the small rig and the time to a first token. LMCache has no driver here, and newer releases of the peers were not looked for.
