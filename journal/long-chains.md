# A chain that is larger than the store (K396)

## The problem

A prompt of 1,536 blocks was offloaded in chunks to a node that holds 1,024, and came back five times. It never hit. A node evicts a run from its end, but a chain starts a
new run at every boundary, and a node cannot tell that two runs belong together. So the oldest run went first, which is the chain's head.

## Options

| Option | Why, or why not |
|---|---|
| The node detects a loop from its ghosts, and evicts the newest | It would cover plain keys too. But it learns only in the second turn, and changes the policy for every workload. [Tried later](#learning-the-order-from-evicted-ids) |
| Keys carry their chain and position | Complete, but it takes the key's spare bytes, and passes through the scheduler's hot path. Not built |
| The rank declines blocks beyond the store's size | An offload would fail on a healthy store, and the chain does not have the store to itself |
| **The executor remembers its long matches' places, and an offload names them** | No key changes. The node already knew how to keep a run's earlier segments longer, and now does so for all those places |

The node reorders twice: before it makes room, since a walk has just left the head as the oldest, and when it publishes. It does so only for a chain
that has over a sixteenth of the node, so ordinary traffic is evicted as before.

The five later turns now hit 864, 864, 858, 858 and 858 blocks. The rest is the newest tenth, which a node must spare, and one chunk.

## What failed

The first form gave each place a pointer to the place before it. It passed on one and two nodes, and hit nothing on four, with matches of 1,024 blocks. A first
part of exactly one run was not noted. And a run's lanes interleave, so places have no one order. Now a place leads to all its chain's places, and the node
orders the segments by when it published them.

## Plain keys

The same prompt under plain keys hit nothing in 14 turns, so the policy does not learn its way out either.

A caller that wants a prefix first asks how much of it is stored, with a lookup, or in SGLang's adapter with a match. That call lists the keys in order. The executor keeps the
last 2 MiB of such lists, if they have 256 keys or more. Every 64th key is a *landmark*, and stands for a place. An offload names the landmarks up to its own, and the node
lists its blocks under the last. From there on the node treats both kinds of key alike, and no message changed.

An offload belongs to the landmark *after* its start. With the one before, all chats behind a shared prompt would be listed together, and pass for one huge chain.

**What no fix can reach.** If no call lists the keys together, 24 chunks of one chain are, call for call, the same as 24 chats. For chats it is right to evict the oldest, and the store is
judged against an LRU on that. Any rule that kept the chain's head would keep the oldest chats. `tests/store/test_long_chains.py` has this case, expected to fail.

## Learning the order from evicted ids

The argument above covers only the first turn. In the second, the node is sent the blocks that it has just evicted, which 24 new chats would not do.
`experiments/eviction/loops.py` tries that: while more than some share of the last eighth of a turnover was such blocks, the node evicts its newest blocks and not its oldest.

These are hit ratios on the shipped index, with no network, as the mean of three seeds. The loop is 8 turns of 1,800 blocks.

| Workload | Node's blocks | Today | From a share of 70% | 90% | 98% |
|---|---|---|---|---|---|
| The loop | 1,200 | 0% | 41.2% | 9.8% | 17.1% |
| The loop | 400 | 0% | 1.9% | 2.1% | 3.3% |
| The loop, and 400 other blocks a turn | 1,200 | 0% | 0% | 2.5% | 4.2% |
| Chat | 400 | 11.3% | 9.5% | 11.3% | 11.3% |
| Agents | 400 | 23.1% | 24.2% | 28.4% | 23.1% |
| Agents and scans | 400 | 27.1% | 22.7% | 28.9% | 27.1% |
| Passing fashions | 1,200 | 64.5% | 62.6% | 64.5% | 64.5% |

It was not kept. The only share that cures the loop costs two ordinary workloads a sixth of their hits on a small node, and cures nothing once other traffic shares the node.
A guess that was not checked: a head is of use only whole, so one eviction by the usual rule, in a moment when the share has dipped, undoes a turn.

## Limits

- Lookups cannot say that one goes on from another, so a chain of plain keys ends with its lookup. Matches can, with `after=`.
- Landmarks are not saved. After a restart a plain chain that overflows the node must be stored once more.
- Valkey evicts by its own rules.
- Runs that only `extend` has begun are unknown to the executor until a match has covered them, which costs one turn.
- The prefix ends when any node is full. On six nodes a chain is spread unevenly, and hit 648 of 1,200 blocks.
