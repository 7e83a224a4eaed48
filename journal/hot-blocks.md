# Hot blocks

**Replaced.** Executors once kept private copies of hot slices, and reloaded them conditionally. With
one viral block the busiest of 48 nodes then moved at most 1.3 times the mean in bytes. But the copies
held 8 MiB, four slices of the main job, and every request still went to the block's node. Hot runs are
now copied in the store, which has neither limit, so commit b9826e3 deleted them. The price is that a
viral block under a plain key is again served by one node, as in the first table below. The last commit
with the copies and their benchmark is aed237f.

Figures are from `python benchmarks/uneven.py` at that commit (48 node processes, 2 ranks, 64 KiB slices,
the nodes' own counters; a 32-core AMD EPYC VM, overloaded with other work) and
`experiments/placement/simulate.py`. The stampede is now `benchmarks/racing.py`.

## A viral prompt

A quarter of all requests start with the same blocks, and the rest of each chain is new. The busiest of
48 nodes should carry at most 1.5 times the mean. Without copies:

| Blocks shared | Chain | Simulated | Bytes, three runs | Requests | CPU |
|---|---|---|---|---|---|
| 1 | 1 | 12.8 | **12.6, 12.6, 12.5** | **14.5** | **9.49** |
| 1 | 4 | 3.95 | **4.01, 3.83, 3.77** | **4.48** | **3.25** |
| 1 | 16 | 1.72 | **1.65, 1.78, 1.73** | **1.98** | **1.60** |
| 1 | 24 | 1.47 | 1.48, **1.52**, 1.43 | **1.64** | 1.38 |
| 1 | 32 | 1.36 | 1.38, 1.33, 1.33 | **1.55** | 1.32 |
| 1 | 128 | 1.09 | 1.07, 1.10, 1.16 | 1.27 | 1.17 |
| 16 | 16 | 2.25 | **2.32, 2.29, 3.07** | **1.90** | **1.74** |
| 16 | 128 | 1.16 | 1.16, 1.20, 1.15 | 1.20 | 1.14 |
| 128 | 128 | 1.33 | 1.38, 1.38, 1.21 | 1.03 | 1.07 |

With 2 MiB slices, 1 of 4 gave 3.80 in bytes, and 16 of 16 gave 3.29. One viral block among chains of
mean length L puts about 1 + 12 / L times the mean on its node. The fleet's chats average 240 blocks, and
simulate to 1.17. Short chains need copies.

## Where the copies live

- **On other nodes,** named by write id; not built. Each reload would still ask the home node which write
  is current, and then need a second round trip. Something must also make and find the copies.
- **In the executor.** The node names its hot writes in its answers. The executor keeps a few such slices,
  and sends their stamps with the next reload. The node answers as always, but leaves out those slices.
  Nothing needs invalidating, and the vote is the same whether a rank had a copy or not.

Neither sheds the home node's requests, because only that node knows whether a write was replaced. To
answer without it would take leases, and every offload of a hot block would have to wait them out.
Requests still fell by over a quarter in the worst case, since a reply without slices needs no release.

## Which blocks are hot

Cold traffic may cost nothing more for each block, so the node counts one block a request.

| Bytes, for blocks shared of a chain | 1 of 1 | 1 of 4 | 16 of 16 | 128 of 128 | 16 of 16, 2 MiB |
|---|---|---|---|---|---|
| A random block (`experiments/hot_blocks_sampled.patch`) | 1.21, 1.32 | 1.12, 1.10 | 1.10 | **1.51** | **2.61** |
| **The first block, then what two such requests share** | 1.16 | 1.11 | 1.12 | 1.12 | **2.49** |

Sampling at random looked fairer, and did worse on a long viral prompt than no copies. A node with many of
the prompt's blocks sees each one least often, so the nodes that need relief get it last, while the mean
falls. Counting first blocks heats all nodes after the same 16 reloads.

The copies take 8 MiB, which is what the executor's 40 MB allows with metrics on and room to spare. That
is four slices of 2 MiB, so a whole 16-block viral chain at that size still misses the target.

## A stampede

Replicas offload the same 128 new blocks at once.

| | Replicas | Times the bytes moved | A round |
|---|---|---|---|
| Plain offload | 16 | 16.0 | 78-131 ms |
| `if_absent`, claiming on all nodes at once | 2 | 1.2-1.4 | 115-120 ms |
| | 16 | 1.4-2.0 | 203-222 ms |
| **`if_absent`, claiming on the first block's node first** | 2 | 1.00 | 36-38 ms |
| | 16 | 1.00 | 42-91 ms |

The first version looked right on 4 nodes, where it moved 1.00x. On 48, each rival won the claim on some
nodes and waited for the others' verdicts, which were waiting for its own. A timeout broke the tie, and
those blocks were sent again. Rivals now meet on one node before they claim anywhere else, for one more
round trip. If that node already holds all its blocks of the operation, they can still split the rest.
