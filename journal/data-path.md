# The data path: a native byte pump under a Python protocol

The baseline is commit 18f3856. The first sections led to 0.1.0 (aed237f), and those from
[Checksums in the pump](#checksums-in-the-pump) on to 0.2.0. [byte-costs.md](byte-costs.md) goes on from there.

## The problem

At 2 MiB slices the baseline ran at about half the rate of bare sockets with a checksum. `perf`
showed the same cost a byte for the copy and the hash in both (0.090 and 0.057 CPU-s/GB, against
0.082 and 0.061). The rest was the interpreter, 20% of all CPU, and wake-ups, 9%. Each copy empties
the CPU's caches, so Python that takes 30 µs a turn when warm took about 100 µs between copies.

Figures are blocks a second from `python -m benchmarks.compare run kvpact` on 16 cores. Those marked
*busy* are single runs on a faster machine that had other work. The others are medians of three on
a quiet, slower one, where runs differ by 10%. Compare within a table only.

## Python threads or a native pump

| 2 MiB slices | *Busy* | CPU-s/GB | Where it is |
|---|---|---|---|
| Python threads, non-blocking sockets | 1,546 | 0.45 | Commit 63b5319 |
| Python threads, blocking calls with a 5 ms timeout | 1,435-1,760 | 0.41-0.46 | `experiments/data-path/blocking-python-threads.patch`, on 8da7b2e |
| **The copying loop in C** | 2,439 | 0.35 | Commit 27ef649 |
| Bare sockets | 3,023 | 0.27 | |

On the quiet machine, 63b5319 gave 886 (808-904) and f6ed168, with the pump and 16 MiB batches, gave
1,120 (1,078-1,128). We guessed that blocking calls would close the gap, since bare sockets use
them. They cut the system calls, but not the hand-offs of the GIL. The pump also takes over a
socket's queue, so a finished send wakes nobody. The price is a C compiler at install time.

Checksums stayed in Python at first, and the pump called back once a batch. Hashing in C meant
carrying a copy of xxHash, which we later did.

## A node as threads or as shard processes

Shards are simply more node processes, each with its own arena and port.

| Single runs | Threads: one process | Shards: one process a core |
|---|---|---|
| 2 MiB, the node on 8 cores | **1,472** (bare sockets: 1,388) | 1,351 |
| 4 KiB and 64 KiB, 16 cores in all | One thread decides, and is full at about 8,500 and 3,400 blocks a second | **35,300** and **15,900** with 6; 33,000 and 15,200 with 8 |

Threads win where copying rules, which is the main job: shards split each batch and multiply the
connections. For small slices, run several nodes on a machine. The one-thread figures are a quarter
of runs in which four nodes each used a whole core.

## `sendfile` or a copy

| Slices | `sendfile` | Copy |
|---|---|---|
| 2 MiB, bare sockets | **1,432** | 807 |
| 64 KiB, *busy* | **22,200** | 17,500 with one `sendmsg`; 12,700 through a buffer |
| 2 MiB in 128 spans of 16 KiB | **967**, with `TCP_CORK` | 778 |
| Under 32 KiB | Not tried: the reader must release each answer | Copied into frames, so that one call carries many |

Huge pages for the memfd add about 11%. `MADV_COLLAPSE` first answered `EINVAL`, and we blamed the
machine's settings. It wanted an aligned address.

## When to batch votes

Votes go out at the end of each turn of the loop, so they batch by themselves under load and never
wait on an idle rank. We also tried a sleep before each turn while several operations are open.

| CPU-s/GB, *busy* | No sleep | 0.3 ms | 1 ms | 2 ms |
|---|---|---|---|---|
| 4 KiB | 8.5, 9.0 | 8.6 | 8.0 | 8.3 |
| 64 KiB | 1.49, 1.48 | 1.33 | 1.31 | 1.16 |

Longer sleeps save CPU and add to every hop of every operation. We kept 0.5 ms from six open
operations.

## What did not help

| Tried at 2 MiB | Result, against 1,187 |
|---|---|
| Socket buffers of 256 KiB; of 4 MiB; `TCP_NOTSENT_LOWAT` | 1,183; 1,220; 1,224 |
| One slice a batch, so that it is hashed just before it is sent | 1,088. We expected a gain from the cache |
| Fewer threads | 1,223 |
| `SO_RCVLOWAT` of 1 MiB | 1,236 (960-1,360) against 1,162 (1,154-1,311). Inside the noise. Kept, since it bounds wake-ups on a slower link |
| Holding offloads on all nodes while any reload runs (`experiments/data-path/offloads-yield-on-all-nodes.patch`, on 0a18748) | At three times capacity the median reload fell from 252 to 195 ms, but the p99 only from 363 to 339, and goodput by 3%. Dropped |
| The same with offload threads at nice 15, not 5 | p99 336 ms, goodput down 10% |

At three times capacity, reloads alone nearly fill the machine, and their wait is the backlog that
the pool allows. Only refusing them sooner would bound it, and the default queue must hold the pool.

## Small slices

The profile is flat: no function has more than 9% of the interpreter's time. An operation of 16
blocks costs each rank about twelve frames, and a frame costs about 30 µs whatever it carries.
Structs that the collector ignores, and gathering slices in C, moved 64 KiB from 11,900 to 13,200
and 4 KiB from 32,700 to 33,500. Valkey's server is C, and its client has no second process and no
agreement. Closing the gap would take the node's index and the framing in C, which we ruled out.

## Checksums in the pump

0.1.0 ran at 73% of bare sockets at 2 MiB, and the aim was 90%. `perf`, in milliseconds of CPU for
each GB, *busy*:

| | Copy | Hash | Interpreter | Rest of the kernel | All |
|---|---|---|---|---|---|
| 0.1.0's pump, plain keys | 125 | 75 | 85 | 245 | 534 |
| Bare sockets, in turn with it | 126 | 50 | 18 | 216 | 414 |
| This pump, with a match for each operation | 99 | 48 | 99 | 205 | 451 |
| Bare sockets, in turn with it | 125 | 48 | 18 | 180 | 371 |

A batch of 16 MiB was hashed whole, before its first byte left or after its last had come, so every
byte came from memory twice. Now the pump hashes 128 KiB just before it sends them, or just after
it has received them (549ee69). A sender then has its sums only at the end, so in that one case
they follow the slices; a node knows its sums, and still sends them first. xxHash is vendored with
its own choice of vector width, because stored sums are XXH3-64 and a wheel must run on any x86.

**A byte now costs what it costs bare sockets. All that is left of the gap is the interpreter.**

Settings of the new pump, on the quiet machine, medians of three runs of 1.5 s that differ by about
8% (`experiments/data-path/pump-settings.patch`, on 88be419). Bare sockets gave 1,901.

| 2 MiB | Blocks/s | |
|---|---|---|
| As it was | 1,359 | 1,381 with plain keys and no match |
| Workers as `SCHED_BATCH` threads | 1,437 | Kept for offloads. A woken worker used to preempt the loop in mid-turn: 28% of a node's samples were in that one call |
| The loops too | 1,428 | |
| `SO_RCVLOWAT` of 256 KiB; `TCP_NOTSENT_LOWAT` | 1,408; 1,359 | Inside the noise |
| Chunks of 512 KiB | 1,309 | |
| Socket buffers of 256 KiB | 1,289 | We expected the copy to find the hashed bytes in the cache |
| `vmsplice` for `sendfile` | 1,275 | We expected huge pages to make it cheaper than the page cache |

## A slice in 160 spans

A 70B model's rank keeps a slice as 160 pieces of about 3 KiB. Python used to list every piece and
hash the slice from a gathered copy. The pump now takes the pool's spans and the slots, works the
pieces out itself, and joins neighbours.

We then took the copy into the socket for the remaining cost, since pieces that short are not worth
a `sendfile` each, and built a path that lends them all at once through `vmsplice`. It gave 3,187
blocks a second against 3,234. The profile named the hash instead: 106 ms/GB against 52 for whole
slices, because the processor prefetches only within a page and each piece began with a wait for
memory. Asking for the next piece while this one is hashed:

| Hashing alone, ms/GB, *busy* | No prefetch | Its first 512 B | All of it, into L1 | **All of it, into L2** |
|---|---|---|---|---|
| Pieces of 3,280 B | 105 | 119 | 82 | **60** |

## What the interpreter costs

At 2 MiB one rank's share of one operation, its match included, took about 3 ms of Python: 8 turns
of the executor's loop, 10 frames and 1,400 calls, and at the node 4 turns and 490 calls. No
function had more than 4%. The copies empty the caches between two turns, so a turn costs some
250 µs whatever it does. That is why deep queues help (turns merge), why long operations come much
closer to bare sockets than short ones, and why a round trip saved is worth more than any line.

| Tried | Result |
|---|---|
| Python's heap on huge pages, in case the misses were the TLB's | 79-99 ms/GB against 82-98. Nothing |
| No workers under 4 MiB, at 64 KiB slices | 4% less CPU a byte, but cores stood idle: 17,700 against 18,400 |
| No workers at all, at 160 spans | 1,950 against 3,190 |
| Plain frames sent by one `send`, with no transfer object (78341b6) | Kept; not measured by itself |
| Long payloads of small slices sent straight from their memory (13f5f11) | Kept. Gathering and joining them, into fresh pages, had been 45% of a node's samples at 128 blocks of 4 KiB |
| Framing and the loop in C | Not built. They are about a fifth of the interpreter's time, so at most 4% at 2 MiB and 15% at 4 KiB, where the gap to Valkey is over 2x |

## The first figures of 0.2.0

Commit c6d5419, on a quiet machine; docs/performance.md has the rates and ranges. 0.2.0 pays for a
match before every operation, and 0.1.0 and the peers for none.

| | Aim | 0.1.0 | 0.2.0 |
|---|---|---|---|
| 2 MiB, against bare sockets | 90% | 70% | 75%; 84% with 128-block operations |
| 160 spans, against Valkey | 2x | 0.74x | 1.33x |
| 64 KiB, against Valkey | 1.5x | 0.88x | 1.14x |
| 4 KiB, against Valkey | 1x | 0.31x | 0.35x |
| One node on 8 cores | 28 GB/s | 23.0 | 24.4; bare sockets gave 21.8 there |
| 128 blocks of 4 KiB, against 0.1.0 | 2.5x | | 1.40x |
| Reload p99, against Valkey's at its limit | Half | | 0.39; 0.63 if Valkey spreads its keys |

Only the last aim was met. We had expected the checksum to be most of the gap at 2 MiB. It was a
fifth of it, and the match's round took much of that back. The one node is held by the machine,
as far as we can tell: twice the cores gave it 2-13% more, in single runs, and bare sockets did no better.

At these depths up to 12% of kvpact's reloads missed at 2 MiB and with spans, where 0.1.0 and the
peers hit all. The driver picks among the chains behind its oldest open offload, so with a deep queue
it reaches much further back than the third of the store that it means to. In one traced run the
two missed reloads were `absent`, and over 60% of the capacity had been offered after each: ordinary
eviction, far beyond the tenth that a node promises. That was not all of it: see
[A stale load](#a-stale-load).

What is left to try is fewer turns for each operation: a match's verdict that needs no round of its
own, and verdicts that reach a node with the next request.

## Long operations on small slices

The aim was 2.5 times 0.1.0 with 128-block operations at 4 KiB. **It is missed: 2.3 times with each
version in its best shape, and 2.0 in the shape of the earlier 1.40.** Figures are from idle 32-core
AMD EPYC VMs unless marked *busy*. Such a VM drifts by 10% within minutes, so the sides ran in turn.

b5c1ef4 made the driver's keys cheaper, so 0.1.0 always ran with that commit's `rank.py`. Four other
commits took out work for each block. They were measured only together, with 170e4bd, which stops
two short calls from putting the executor into polling: 137,200 (131,600-142,700) against 87,500
(84,900-87,700), or 1.57 times, with `--stores 6 --depth 16`.

| Commit | What it took out |
|---|---|
| 532135c | An object for each block's id, position and stamp, from the ring to the node |
| e40f6fb | The copy of a long offload into its socket. 768a5ca tests that a given-up one is never served |
| 0c62a26 | The Python around the rings and their bells, and the making of placed keys |

### What was left

Schedulers had 22% of the CPU, executors 55% and nodes 23%. With 4 blocks an operation, and with
slices of 64 bytes, the cost splits into 57% for each operation, 12% for each block and 31% for each
byte (*busy*). So our guess, work for each block, was wrong by then. No line of Python had over 1%.

| Tried; three runs each | Result |
|---|---|
| **Send an offload's slices at the end of the turn** (998db40) | +2 to 4% |
| **One `sendfile` for up to 1 MiB, in place of chunks** (998db40) | +3 to 4% |
| **Keep less of an offload that another rank publishes** (082f329) | Keeping nothing gave -1 to +5%, *busy* |
| **Fewer calls and allocations** (f9e8c5e, 3110266, 8c761cd, 06fe7a5) | Each under the noise |
| Receive all slices of a turn together too | Nothing more |
| The leader takes a turn only every 2 ms; every 4 ms | -3 to -6%; -13 to -18%. A block costs 4% less CPU at best, and cores stand idle |
| Poll again before answering, on nodes or executors | -8 to +7%, by run |
| A window of 16 MiB for offloads, also beside reloads | Nothing |
| Nodes as `SCHED_BATCH`; hashing with a non-temporal prefetch | Nothing |
| Executors not as `SCHED_BATCH` | -5 to -9% |
| BLAKE2b of four keys at once with AVX2 | 128 ids in 9.6 µs against 12.5, *busy*: 0.5% of all CPU for 45 lines |

`experiments/data-path` has the patches of the naps, the polling, the window and BLAKE2b.

### A stale load

Twelve nodes were 4-27% faster than six, though the six used only three cores. And in about
one run of 25 a node had not evicted after the store had been written four times over.

A new run goes to the home with the lower load, and a node updated its load once a second. At
hundreds of runs a second, the node that looked idlest got twice its share for that second, and the
busiest none. The favourite then set the rate, and evicted blocks that were still being reloaded.

| `--stores 6 --depth 32`, medians of three | Blocks/s | Reloads that hit |
|---|---|---|
| As it was | 162,500 | 95% |
| Always the first home | 179,900 | 100% |
| An update after 16 writes | 177,100 | 100% |

Ignoring the load would undo the balance of [chains.md](chains.md). Counting writes leaves a starved
node with its old figure, and 3 of 25 stores still did not fill. **So a node now updates after 64
walks, or once a sixteenth of its capacity has been written** (a4433c9), and 40 of 40 filled. With
racing replicas on 48 nodes the busiest had 1.17-1.23 times the mean, against 1.23-1.34, and copies
were 0.5-1.8% against 0.4-1.6% (*busy*). At 2 MiB and `--depth 8`, up to 9% of reloads still miss.

### Where it ended

`python -m benchmarks.compare run kvpact --seconds 2 --blocks 128`, with the options below. Medians
and ranges of five runs. 0.1.0 has plain keys, and 06fe7a5 a match before every operation.

| Blocks a second | 0.1.0 | 06fe7a5 | |
|---|---|---|---|
| 4 KiB, `--stores 6 --depth 16` | 90,147 (87,663-91,746) | 182,359 (175,650-183,074) | 2.02x |
| 4 KiB, `--stores 8 --depth 48` | **107,305** (98,568-110,033) | 228,253 (208,767-249,377) | 2.13x |
| 4 KiB, `--stores 12 --depth 64` | 98,029 (88,575-112,438) | **251,136** (237,939-259,809) | 2.56x; 2.34x the row above |
| 2 MiB, `--depth 2 --capacity 32GiB` | 1,472 (1,280-1,538) | 1,282 (1,240-1,540) | 0.87x |
| The same for 6 s, on another VM | 1,322 (1,279-1,538) | 1,408 (1,281-1,494) | 1.06x |

At `--depth 64`, 2-3% of the reloaded blocks miss, and count for nothing.

| Reload p99 at equal load, ms | 0.1.0 | 06fe7a5 |
|---|---|---|
| 4 KiB, `--stores 6 --backlog 16 --rate 30000` | 9.8 (9.2-10.9) | 10.0 (9.0-10.6) |
| The same at `--rate 70000` | 17.9 (17.8-30.1) | 13.5 (10.6-14.2) |
| 2 MiB, `--blocks 16 --depth 8 --capacity 16GiB --rate 600` | 29.9 (27.6-37.6) | 37.6 (35.0-47.2) |
| The same for 4 s, on another VM | 54.8 (30.7-62.9) | 40.7 (36.8-45.0) |

At 2 MiB the two VMs disagree, so we can show neither a gain nor a loss.

What the commits from 170e4bd on cost elsewhere, in three runs each:

| | 7f72208 | 06fe7a5 |
|---|---|---|
| 16 blocks of 4 KiB, blocks/s | 35,000 (32,899-42,893) | 51,432 (51,317-52,440) |
| 16 blocks of 64 KiB | 20,385 (19,714-22,468) | 22,138 (21,690-24,162) |
| 16 blocks of 2 MiB | 1,331 (1,215-1,341) | 1,311 (1,248-1,387) |
| An offload of one block on an idle system, ms | 2.7 (2.3-2.8) | 2.4 (2.4-2.7) |
| A submit at the median, µs | 42 (38-43) | 42 (33-46) |
| At the 99.9th percentile, of 1,010 submits a rank | 241 (238-255) | 260 (226-283) |
| A match of 240 blocks on 8 ranks, ms | 3.8 (3.8-4.3) | 3.8 (3.3-4.3) |

The interpreter still has over half of the CPU, spread over the whole protocol. The loop and the
framing are about 6% of all CPU, so moving them to C would hardly close the gap, and was not built.
