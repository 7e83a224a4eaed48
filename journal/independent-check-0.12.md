# The independent check of 0.12

Someone who wrote none of the product listed what the brief and the manual promise, recorded what clients sent and got back under faults, and judged the record.
The rig and the judge share no code with the project's own checkers, and are not kept here. All ran on one machine.

## The rig

Each simulated machine is a network namespace with real processes. It has its own boot id, `/dev/shm`, date and uptime, the last two by a preloaded library. A delay line of 4 to 6 ms lies between the replicas and the store.

- **The store:** six nodes in three racks, each with a data directory and two drives. It is filled before the load begins, and in two scenes flooded again. One drive is a FUSE file system that fails, hangs and loses power.
- **The replicas:** of four ranks, of two on two machines, and of one, with a secret, compression, and encryption under two keys in either order. A fourth has neither compression nor encryption, so that its bytes can be searched for.
- **The load:** the Mooncake chat trace at 24 requests a second, cut to 40 blocks of 8 KiB, over four named tenants and none. One has a quota. Each request draws its expiry (none, or 2 s to a day), its retention and its copies. Some race, use plain keys, or ask for an earlier end.
- **The readers** ask for each kind of block again: at once, just after its expiry, just before its retention ends, and after a ban. Every shard names its write, block, tenant and generation, and is compared byte for byte.
- **vLLM:** two unmodified servers of 0.31.0, of one and two ranks, share blocks in the same store. Their model has two layers of random weights, which one server swaps as it runs. The judge computes each answer itself, in numpy.

| Scene | Faults and changes |
|---|---|
| etcd, with vLLM | A node is killed, frozen with its clocks, and rebooted with a wrong date. A rack is cut off, and another lost. A drive hangs and fails. Ranks and executors die or are cut off. Dates jump or stand still. A join, a drain, a pause of etcd, erasures, and a retirement |
| Fixed list | Most of those, and a frozen rank, a restored backup, damaged files, a removed key, and an erasure under another list |
| Storm | Faults of nodes, replicas and clocks at random, up to three at once. One machine's clock is wrong at most times, and never two |
| Moves | A node moves while etcd is down. A copy of a paused node takes its place and confirms an erasure. A node with three times the memory joins |
| Roll | From 0.11, node by node, with one replica left on it, before and after `kvpact upgrade` |
| Valkey | Three servers. A kill, a pause, a cut, bans, and ranks with wrong dates |
| Large | Two replicas of 8 ranks with slices of 2 MiB, at 2 requests a second and 2 to 3 ms of delay |

## That it can fail

| Product | Caught |
|---|---|
| 0.11, unchanged | K956 (up to 6 s late), K810, K853, K957, K960, and retained blocks that another call had shortened |
| One rank's hit is taken as all ranks' | Wrong bytes, in 3 reloads |
| An erasure spares old writes | 198 calls, the files, and vLLM |
| A retention lasts 1 s | 10 reloads |
| A reload's twelfth block is a copy of its first, in vLLM | 32 wrong answers |

Three of the four planted faults were missed at first, and each showed a weakness of the rig:

- Ranks never fared differently, until one machine of a replica was cut from one node alone.
- Compression had kept the store from filling, and the readers' own hits kept retained blocks in it. The flood is now larger, and some blocks are read only at the end of their time.
- Swapping a prompt's pages changes no answer, since each key carries its position. That fault was no fault.

## The last run

All seven scenes ran side by side on f854bb11, after the last change to the source, in 301 s: 106,982 calls, 89 faults and 20 wrong dates. **They found no wrong answer and no loss, and one offload that failed with no fault.**

| Promise | Judged | Broken |
|---|---|---|
| 1. A hit is every slice of one stored write, of its tenant and generation | 223,388 blocks | 0 |
| 1. An exact key gives its write | 213,864 blocks | 0 |
| 2. Readable at once | 14,339 blocks | 0 |
| 2. Retained: one copy, two copies, and two during a fault | 16,495, 22,889 and 15,251 blocks | 0 |
| 3. The ranks agree; every call ends; within 2 s if there is no fault | 67,065, 106,982 and 47,740 calls | 0 |
| 5. Nothing is served after `retire` | 797 blocks | 0 |
| 6. Recovery within 10 s | 61 faults | 0 |
| 7. Offloads succeed with no fault | 12,478 calls | **1** |
| 7. One absent node stops no offload elsewhere | 367 calls | 0 |
| 8. Nothing is served after `erase`, and no file holds its bytes | 41,580 blocks, 13 searches | 0 |
| 9. Nothing is served after its expiry, or after that of a call which was ok for it | 118,727 blocks | 0 |
| 9. `outlasts` is true | 26,039 blocks | 0 |
| A reader that lacks a block's key stores its own | 6 prompts | 0 |
| vLLM's log-probabilities are right | 1,325 answers, 1,200 of them with cached blocks | 0 |
| vLLM has no hit of another tenant or other weights; none that is expired or erased | 923 and 84 answers | 0 |
| vLLM reports a misplaced field; and blocks that outlast the request | 45 and 93 answers | 0 |
| `cached_tokens` counts no more than arrived | One server's total | 0 |

The failed offload was on Valkey. It found a write that expired during its 40 ms, and that one block failed as `incomplete_write`. The simulation has excused that since before 0.12, but promise 7 has no such exception. So the judge was left to flag it, and it is open as K1046.

The run before, on f605e4e9 with another seed, passed with 106,859 calls. Earlier runs on the way to 0.12 found no wrong answer or loss either. No seed was run again to get a pass, except once after the rig's mistake below.

## What the judge excuses

An expired write may hit for 50 ms, the way of a date over the delay line. Nothing else excuses a wrong answer. A wrong date is no fault, so it excuses no miss and no failure.
A retained block with two copies must hit from 2 s after a single fault. One with one copy must hit outside faults, unless a node has lost files since. Time and success are not judged while the cores are over 90% busy.

Five flags were the judge's own mistakes, since the manual allows each. It was changed for them:

| Flag | The manual |
|---|---|
| An offload failed while the first of its block's two nodes was away | docs/racks.md |
| On Valkey, one offload in nine failed while one of three servers was away | Those belong on that server. The judge now allows its third |
| A replica refused keys that it had matched before a switch | docs/api.md |
| A replica of 0.11 missed while a node's date was ahead, and could not shorten after the upgrade | docs/retention.md, docs/upgrades.md |
| An offload took 2.2 s, of which it waited 1.4 s for a rival | Promise 3 |

The rig also took a draining node for one that had recovered, and so flagged two offloads that failed 3 s after a fault. It now waits for every node that a rank knows.

## Not covered

- SGLang, GPUs, real networks and drives, and vLLM's other endpoints, streams, long answers, adapters and media.
- Two wrong machines at once, a slewed clock, a machine with both a rank and a node, and wrong dates on Valkey's servers.
- That expired bytes leave within an hour. No scene lasts that long.
- The 1 ms of a submit, of which only the CPU time was recorded; the load on a recovering node; overload; and growth of memory.
- Whether a tenant keeps to its quota, and what a flood costs the others.
- A drain before `kvpact upgrade` beside a replica of 0.11, which is what the last change to the source concerns.
- Routers, `kvpact.aio`, TLS, and stores of releases before 0.11.
