# Placement

**Chosen at first:** hash every block on its own. Plain keys still are; [chains.md](chains.md) has what
replaced it for the main job.

## The problem

A prefix is useful only up to its first miss. With each block hashed, one paused node of 48 cuts
nearly every long prefix, and an operation becomes many small messages. Keeping runs of a chain on one
node mends both, but a shared prompt then lands on one node.

An offload of a chain's tail does not know the chain's start, so runs need a tag in each key.
`experiments/placement/runs.patch` routes by such a tag, and `cluster.py` rewrites a chain's keys.

## Options

The Mooncake FAST'25 conversation trace (Apache-2.0), each block split in ten to give the fleet's
size, on 48 nodes. Load is blocks reloaded and offloaded. Hits kept is the share of prefix hits left
while one node is paused, averaged over nodes.

`python experiments/placement/simulate.py TRACE`:

| Placement | Busiest / mean | Blocks a message | Hits kept | Prefixes of 128+ cut |
|---|---|---|---|---|
| **Each block** | 1.17 | 4.7 | 22% | 99% |
| Runs of 4 | 1.76 | 8.4 | 47% | 76% |
| Runs of 16 | 4.16 | 19 | 75% | 36% |
| Runs of 64 | 11.8 | 49 | 91% | 12% |
| Whole chain | 48 | 120 | 98% | 2% |
| Runs that grow with depth | 1.25 | 7.8 | 47% | 66% |
| One node after block 16 | 1.47 | 15 | 71% | 32% |

`experiments/placement/cluster.py`: 48 node processes, 2 ranks, 1 KiB slices, a sixteenth of the
conversations (so balance is noisier), 8 nodes paused in turn with SIGSTOP. A 32-core AMD EPYC VM, busy
with other work, on the pure Python I/O loop.

| Placement | Busiest / mean | CPU µs a slice, nodes + executors | Hits kept (range) |
|---|---|---|---|
| **Each block** | 1.38 | 76 + 32 | 23% (1-31%) |
| Runs that grow with depth | 1.54 | 35 + 18 | 37% (1-63%) |
| Runs of 16 | 4.13 | 20 + 13 | 74% (68-82%) |
| Runs of 64 | 11.8 | 11 + 12 | 92% (83-97%) |

## Why hashing won

- Imbalance is paid all the time, and a pause only while it lasts. With runs of 16, the node that holds
  the system prompt needs four times the bandwidth of the others.
- The CPU that runs save is per message. It is most of the cost at 1 KiB, but 75 µs is under a tenth of
  what a 2 MiB slice costs to move.
- Growing runs came closest. They lose when a long prompt goes viral: 1.93 times the mean for 128
  shared blocks, where hashing gives 1.33.
- One node after block 16 puts 94% of a long reload on that node, and any longer shared prompt too.
- Runs need every caller to tag keys alike, from the whole chain. Hashing needs only the key.

## What it costs

While one node of 48 is paused or dead, about three quarters of prefix hits are lost, although only 2%
of blocks are. On a fixed list that lasts until the node is back; an etcd map gives a dead node's share
to others. A store of very small slices on many nodes spends about three times the CPU that runs of 16
would.
