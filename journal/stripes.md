# One request for all ranks, on several connections

**The problem.** Eight executors each sent a node the same claim, request and verdict. One executor for a machine's ranks can send one. But a prototype
that did so missed the reload budget from 640 KiB up, since one connection moves only what one core copies. And a question waited for every slice ahead of it (K37).

## The design

A `Part` names any set of equal slices of a block, and a frame has them block by block. Each slice keeps its own checksum, so stored blocks did not change,
and replicas share them however their ranks are spread. Small batches share the first link with questions and verdicts. Large ones go on *stripes*.

| How to divide a large batch | Verdict |
|---|---|
| By bytes, in the pump | A frame would span connections. The node would have to join them, and every rule on silence would change |
| By blocks | No answers to merge, and a block is one extent on the node. But the least turn is then a whole block, 16 MiB at 2 MiB a slice. A call of one block gets one connection, and a deadline leaves gaps where it left a prefix |
| **By ranks** | Chosen. The node sees what several executors would send, so it needed no change. The answers are merged as votes are |

These were compared on paper. A stripe costs the node a handshake, and in the fleet an executor uses each node only every few seconds. So stripes stay open for 25 s.

Several connections made new faults possible:

| Fault | Rule |
|---|---|
| One stripe is cut, and the others keep the node looking well | While there are several links, each must answer and move by itself |
| A stripe does not open, or reaches another node | Its work uses the first link |
| A reload overtakes a revocation | Nothing is striped while one is unanswered |
| A node takes one part of an offer, and turns the next away | An offer is never divided |
| A reload's last receipt goes into a cut, and TCP retries ever more slowly. We missed this one, and an old test found it | An idle stripe with unsent bytes is closed |

`Task` had 35 fields, which five files assigned. It now has 16, and is frozen. Its times and flags are in `Progress`, which only its own methods change.
A verdict on its way is a `Notice`, where it was a half-filled task. The codes, stamps, batches and nodes are still containers that several files fill.

## What it gains

Figures are from idle 32-core AMD EPYC VMs, on 16 cores and loopback, with random contents. *Busy* ones are from 4 cores of a shared machine, with one replica.
Each is one run, so a difference of under 15% is not established.

| Slices | Aim | kvpact | Beside it | Reload p99; budget |
|---|---|---|---|---|
| 2 MiB | 90% of bare sockets | 1,003 blocks/s, under `perf` | 1,396, likewise: **72%** | 62 ms at depth 2, with 1,016 blocks/s; 95 ms |
| | | 16.0 GB/s, on another VM | 28.0: **57%** | |
| 640 KiB | 85% | 18.0 GB/s | 25.8: **70%** | 55 ms; 64 ms |
| 64 KiB | Twice Valkey | 24,700 to 27,600 blocks/s | Valkey did not run here. It made 18,984 on such a VM before: **1.3 to 1.45 times** | 37-40 ms; 51 ms |

All three are missed. At 2 MiB one process is no faster than eight: one run with an executor for each rank made 1,190, between runs of 1,016 to 1,096.
*Busy*, it made 517 against release 0.8's 416.

`experiments/stripes/alternate.py` lets settings take turns every 0.5 s within one run. GB/s, with standard errors of 0.2 to 1:

| Setting | 2 MiB | 640 KiB | 64 KiB |
|---|---|---|---|
| As shipped | 16.0 | 18.0 | 13.9 |
| Chunks of 512 KiB | 16.3 | 16.7 | 13.8 |
| Each request in one turn, with no window | 17.6 | 17.5 | 13.6 |
| That, with four stripes; with one | 17.1 | 17.2; **14.9** | |
| That, dividing from 4 MiB | | | 11.7 |

So stripes gain 18% at 640 KiB, and dividing small calls loses. At 64 KiB, copying on the executor's loop loses a fifth.

## Why the aims are missed

CPU in ms/GB at 2 MiB, from `perf`:

| | kvpact | Bare sockets |
|---|---|---|
| The kernel's copy | 223 | 257 |
| The checksum | 124 | 161 |
| The rest of the kernel | 383 | 228 |
| Python | 119 | 29 |
| All, with what is not listed | 882 | 682 |
| Idle cores | 1.2 | 0 |

The copy and the checksum are the roofline, and kvpact pays no more for them. For 90% it could spend 758 ms/GB with no core idle. So even with no Python
at all it would just miss. The larger gap is spread over the kernel's socket code, where no function but the wake-up of threads has over 2.2%. Our guess is that a
socket's state moves between cores, since any thread may take it, while bare sockets have a thread at each end.

At 64 KiB, twice Valkey allows 0.8 CPU-s/GB with no core idle. kvpact needs 1.0, of which the schedulers have 0.26, the executors 0.42 and the nodes 0.32.
Bare sockets alone need about 0.5.

## What lost

| Tried | Result |
|---|---|
| Larger chunks | *Busy*, +8% in two series. Nothing on the idle machine. We nearly shipped it |
| Waking the receiver at 128 or 256 KiB; `TCP_NOTSENT_LOWAT`; a window of 384 KiB, to keep the bytes in the cache | Inside the noise |
| The receiving thread moves to the core of its packets | Inside the noise |
| Both ends of a connection pinned to one core | *Busy*, -27% |
| A thread for each socket (`own-threads.patch`) | *Busy*, 544 against 559. **Not measured on 16 cores,** where it would test the guess above |

## What it costs

A match no longer waits behind slices, so it also finds the blocks of a node whose link has slowed down. More reloads then queue there:
see [K29](bugs/K29-slow-nodes-queue.md).

On Valkey an executor's link threads share one GIL. With a command for each slice, they used a whole core at 1,549 blocks/s of 64 KiB. A block's slices now share one command
and one call for their checksums. Blocks a second, *busy*:

| Slices | An executor for each rank | One, with a command a slice | With a command a block |
|---|---|---|---|
| 4 KiB | 2,822 | 4,350 | 4,652 |
| 64 KiB | 1,403 | 1,549 | 2,168 |
| 2 MiB | 119 | 144 | 120 |

One core is still its limit. With many idle cores, eight executors may well move more.
