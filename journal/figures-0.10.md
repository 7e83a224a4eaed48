# Figures of 0.10

The question: is the main job as fast as in 0.9 (cb55796)? **With small slices it is not.** [unused-features.md](unused-features.md) says why, and what was won back.
Every target for speed that [0.9 missed](figures-0.9.md) must count as still missed. Valkey, bare sockets, the capped links and the adapters' rates were not run again.

All runs are on fresh 32-core AMD EPYC VMs, over loopback, one VM for each table. Runs are in order. The releases took turns.

## Blocks a second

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

## Short requests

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

## CPU time of a chat's turn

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

## Starting, and at rest

Three runs each, on a busy machine and not on a fresh VM.

| | cb55796 | 47d18c8 |
|---|---|---|
| A node of 16 MiB answers after, ms | 293; 196; 181 | 236; 345; 257 |
| Its own memory, MiB | 33.0 | 34.7 |
| Its share of a core at rest | 0.78%; 0.74%; 0.69% | 0.97%; 0.85%; 0.82% |
| A lone rank is ready after, ms | 225; 210; 195 | 166; 223; 221 |
| Its executor's resident memory, MiB | 34.8 | 36.5 |

## 100 nodes join 1,000

`python -m benchmarks.etcd_load join` at 6256ce1, after each round of the CPU times. The target is 15 s.

| The store formed in | The join ended in | Maps | etcd's cores | In that round the VM's cores ran, and waited for the host's |
|---|---|---|---|---|
| 16.3 s | **Not within 60 s** | 6 | 3.03 | 1,154 s and 1,648 s |
| 6.4 s | 9.3 s | 5 | 0.99 | 570 s and 113 s |
| 6.1 s | 8.4 s | 4 | 0.94 | 551 s and 107 s |

No node was evicted.
