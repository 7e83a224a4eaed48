# What a byte and a frame cost

**The problem.** Inside the reload budget, kvpact ran at about 70% of bare sockets at 2 MiB, and level with Valkey at
smaller slices. One node moved 24 GB/s. The aims were 90%, 2.5, 2 and 1.5 times Valkey, 28 GB/s, and half the node's CPU
for a small request. This page continues [data-path.md](data-path.md). [request-cpu.md](request-cpu.md) has the executors' side.

An *operation* here is 16 blocks on 8 ranks, with its match. Figures are from idle 32-core AMD EPYC VMs, whose speed drifts
by a fifth within minutes. Those marked *busy* are from 6 cores of a faster machine that had other work.

## The floor for a byte

A byte is read once for its checksum, and copied once by the receiving kernel. A piece under 8 KiB is also copied by the
sending kernel, since lending it costs more. `experiments/data-path/streams.c` does only that, on 16 streams and 16 cores.
Medians and ranges of five rounds:

| | CPU, ms/GB |
|---|---|
| **As the pump does it**: `sendfile` of 128 KiB, non-blocking, cubic | **590** (542-655) |
| With reno; with buffers of 256 KiB; with `TCP_NOTSENT_LOWAT` | 606; 590; 625 |
| In chunks of 1 MiB; without `SO_RCVLOWAT` | 666; 694 |
| Blocking calls of 2 MiB, as the bare sockets make | 660 (594-711) |
| `send`; `vmsplice` | 678; 624 |
| **Pieces of 3,280 bytes**, by `sendmsg` | **681** (641-705) |
| The same through a buffer; by `vmsplice` | 655; 1,206 |
| The checksum alone | 183 (167-205) |

No other way is clearly cheaper. One core alone hashes at 55 ms/GB, so sixteen are held by memory, at about 90 GB/s in all.
A byte crosses that memory three or four times, which is why bare sockets end near 27 GB/s on these machines.

| An operation, in ms of CPU | Its bytes | Valkey needs | The aim allows | Left for all of the protocol |
|---|---|---|---|---|
| 2 MiB | 145-165 (bare sockets) | 350 | 160-183 for 90%; 142 for 2.5x | 16-18; none |
| 160 spans | 40-46 | 98 | 49 | 3-9 |
| 64 KiB | 3.6 (bare sockets) | 15 | 10 | 6.6 |

Valkey's column is 16 cores over its rate. The protocol takes about 5 ms with deep queues and warm caches. Between large
copies the same code takes 30 ms (*busy*), because each wake-up finds the caches empty. So only the aim at 64 KiB was in reach.

## The regression at 2 MiB was the size of turns

A turn costs a grant, a put, an answer and two hand-offs to threads. An operation had come to need three turns a rank.

| 2 MiB, *busy* | Blocks/s | The node's loop, ms an operation | The executors' loops |
|---|---|---|---|
| Turns as they were | 531-562 | 12.6 | 30 |
| One turn a rank | 646-682 | 4.2 | 21 |

[links.md](links.md) has the rule that now sizes turns by their cost. With it the idle machine gave 1,176-1,232, against 952 before.

## What each change gains

| Change | Measured |
|---|---|
| Frames are cut, and the loop's turn runs, in C (fa01777) | At 4 KiB and `--depth 4`, 5% of the executors' CPU and 3% of the node's (*busy*). We had expected 15% |
| An executor's loop moves frames under 2 MiB itself (da3aeec) | At 64 KiB, 3-7% of the executors' CPU and 1% more blocks. *Busy*: 11-13% more blocks |
| A node's sending threads do not preempt its loop (fa6e2de) | At 64 KiB, from -1% to +13%. *Busy*: +7 to +9% |
| The first rank's put decides for the others, and a backlog is counted only when it may have grown (37efdba, de3dda6) | About 12 of the 27 Python calls of each other put. Under the noise |
| Short extents are prefetched between steps of the hash (88ed52d) | A fifth of the hash at 160 spans (*busy*), or 2% of all CPU |
| Longer turns while three of a node's cores are busy | One node: 1,215 (1,186-1,304) against 1,088 (1,025-1,120) at `--depth 3`, where its reloads then miss the budget |

## What lost

`experiments/data-path/handoffs-and-sockets.patch` has the switches for the first five rows.

| Tried | Result |
|---|---|
| A node's loop also moves frames under 2 MiB | A fifth less CPU on the node, but no more blocks: cores stood idle |
| No workers in executors, at 160 spans | 4-12% fewer blocks |
| Lending 1 MiB at a time; no `SO_RCVLOWAT`; a receive buffer of 1 MiB | 1,142; 1,186; 1,226, against 1,150 at 2 MiB. Inside the noise. A fixed buffer would also cap a long link |
| Reno, with larger chunks | 1,229. Not worth another congestion control on real links |
| One turn a rank, whatever the load | Reload p99 of 113-165 ms at `--depth 3`. Reloads no longer pass offloads |
| Prefetching long extents by hand | -4% of the hash on one kind of processor and up to +15% on another |
| Python's heap on huge pages | Nothing, for the second time (*busy*) |
| Each executor pinned to one core | 12% of its CPU (*busy*). A library cannot know which cores its engine leaves free |

We guessed that the pump's threads lost to bare sockets through some socket option. On the busy machine they do cost a fifth more,
and their sockets send four times the acknowledgements. But no option moved the total.

## The node's half

A node spends about 1.15 ms on an operation of 4 KiB slices with deep queues (*busy*). The aim was 0.6.

| Part | ms |
|---|---|
| The kernel and the copies: 11 frames in, 11 out | 0.38 |
| Decided once: two walks, making room, publishing, the loop's turns | 0.45 |
| For each rank: its put or get | 0.32 |

So a pump that served the other ranks' frames for nothing would leave 0.87. It would also be a second copy of the protocol, which the
simulation does not run. We did not build it. **The aim is missed**, and needs fewer frames and walks, not faster ones.

Plain keys spread an operation over all nodes, so it has four times the frames. Each costs more than at aed237f, which had no turns,
no terms and a simpler eviction.

## One node

With 8 cores of its own, a node is held by those cores and by memory. Bare sockets use 7.5 of them. Our node's threads waited for
cores and still left three idle, because short turns queued behind each other on a few connections.

| Three runs each | Blocks/s | GB/s | Reload p99, ms |
|---|---|---|---|
| Bare sockets | 1,394 (1,351-1,562) | 23.4 | 70-92 |
| Offloads' window widened 3 times, `--depth 3` | 1,088 (1,025-1,120) | 18.3 | 64-74 |
| **8 times, `--depth 2 --replicas 3`** | **1,323** (1,262-1,352) | 22.2 | 79-93 |
| 16 times, `--depth 2` | 1,226 (1,167-1,247) | 20.6 | 77-81 |

The window is that wide only while three cores are busy and threads wait for more. A node on a slow link never gets there.
On a full 200 Gb/s link with too few cores, questions would wait about 10 ms behind slices.

## Where it ended

Commit 591f498 against d101ca9, three runs each in turn, in the shapes of `benchmarks/compare/rows.py`. The peers ran once.

| Blocks/s | d101ca9 | 591f498 | Against the peer | Aim |
|---|---|---|---|---|
| 2 MiB | 1,240 (1,144-1,298) | 976 (936-1,178) | 58% of bare sockets (1,697) | 90% |
| 160 spans | 3,078 (2,840-3,486) | 2,723 (2,547-2,938) | 1.04x Valkey (2,616) | 2x |
| 64 KiB | 19,320 (16,881-21,386) | 19,219 (16,739-19,870) | 0.98x Valkey (19,512) | 1.5x |
| 4 KiB | 35,723 (34,643-38,376) | 30,918 (29,488-34,422) | | |
| The node's ms an operation at 4 KiB | 1.14 (1.07-1.15) | 1.38 (1.24-1.40) | | Half |

**Every aim is missed, and all but 64 KiB are slower than d101ca9.** The slowest run with spans, and that at 64 KiB, were also over the budget.
When the new turns first came, another VM gave 1,176-1,232 at 2 MiB (75% of bare sockets) and 24,263 at 64 KiB,
with no d101ca9 beside them.
We have not found out how much of the difference is the machine, and how much the later rules for turns.

Plain keys ran at 0.69-0.87 of aed237f at 4 KiB and 0.73-1.21 at 64 KiB, in three pairs on a VM that lost time to its host.
At 64 KiB the busy machine gave 0.84.
