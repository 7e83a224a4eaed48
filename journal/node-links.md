# Links to nodes: when to open them, and what to send first

**Partly replaced.** Nodes now grant turns (`links.md`), which replaced "Which reload goes first" and ended the wait in "Questions behind slices".

## Nodes that are not in use

**The problem.** Each rank kept two links to every node, and looked at every node 40 times a second.
At 1,000 nodes that is 2,000 descriptors a rank. With whole runs on one node, a replica uses few of
them at a time.

A node now has a record only while it is in use. It is dialled on first use, with the work waiting
for the dial, and closed after 120 s without any, or 20 s if it was only greeted. We began with 20 s for
all. But at the fleet's peak a rank comes to each of 48 nodes about that often, so a quarter of the
links were closed at any time, only to be dialled again. Two exceptions keep `wait_ready` and `stats().nodes`
true:

- A store of up to 16 nodes keeps its links, so its first use is never slow, and a death is noticed
  while idle.
- At the start, a store of up to 64 nodes is greeted whole. Of a larger one, 16 are, and two more for
  each that fails. That sample dies out if most nodes are up, and spreads to all if most are down.
  The first version had no second part, and would have called a dead store of 1,000 ready.

`benchmarks/unused_nodes.py`, one run on a busy machine, with 2 MiB slices, through a Python relay:

| Nodes | Descriptors | Memory | Idle CPU | A lookup at first | Again |
|---|---|---|---|---|---|
| 8 | 33 | 24.8 MiB | 0.2% | 1.0 ms | 0.8 ms |
| 48 | 17 | 25.2 MiB | 0.2% | 5.1 ms | 0.9 ms |
| 1,000 | 17 | 25.1 MiB | 0.3% | 7.0 ms | 0.7 ms |

On a fixed list, first use includes asking the node's two neighbours whether its address has moved.

## Which reload goes first

Reloads took turns, a batch each, so that a short one did not wait for a long one. But 16 equal
reloads of 16 blocks of 2 MiB, submitted at once, then ended at 12, 88, 92, 95 ... 151 ms, and an
engine could not overlap its copies with them. They now go by the time at which each would end if it
had the lane to itself (d18f441). Equal ones end one after another, a short one still passes a long
one, and since the time is fixed on arrival, none starves.

A batch is what a lane moves in 0.1 s, from 1 to 64 MiB. What is in flight cannot be overtaken or
cancelled, and 32 MiB on a slow link was many seconds of it.

## The claim's round trip

Placed keys are always `if_absent`, so every offload of the main job asked before it sent. A small
one can send its slices with the claim, and the node throws away those that it does not want.

| When slices go with the claim | Times that 6 racing replicas moved a prefix of 512 KiB a rank |
|---|---|
| Never (plain keys with `if_absent`) | 1.00 |
| Unless one was wasted in the last 10 s (d48a63b) | 1.27 over 30 rounds |
| **After 32 claims in a row were won** | 1.03 |

The last rule bounds the waste at one offload in 33, whatever the traffic.

What it gains, by `python -m benchmarks.compare run kvpact --seconds 3` on 16 cores of an idle
machine, at 2982e2c with `OFFER_BYTES` and `BATCH_BYTES` changed. Median and range of six runs:

| Slices, 16 an operation | Variant | Blocks a second |
|---|---|---|
| 64 KiB, `--depth 8` | Claim first | 14,810 (14,090-15,710) |
| | **With the claim** | 15,490 (14,980-17,610) |
| 2 MiB, `--depth 3` | Claim first, batches of 16 MiB | 1,203 (1,102-1,313) |
| | **Claim first, batches of 64 MiB** | 1,283 (1,100-1,433) |
| | With the claim, batches of 64 MiB | 1,230 (1,087-1,410) |

The ranges overlap, but each chosen variant beat the one above it in five of the six rounds. We had
expected the most from large slices, where every wake-up finds the caches cold, and found nothing.
So only offloads of up to 1 MiB a rank skip the round trip, and large slices are never sent in vain.

## Questions behind slices

Walks and claims share a link with the slices of reloads. On four nodes behind a saturated link, a
match took 95 ms at the median. A third link would take them out of that queue, for half as many
descriptors again on every node. We did not build it: among 48 nodes, a rank's walk seldom goes to
the node that it is reloading from.
