# Is the store big enough?

**Chosen:** each node estimates its hit ratio at other capacities from the ages at which its blocks are
wanted again (`store/sizing.py`).

## The problem

An operator could see that a node was full, which a warm node always is. Evicted and never-seen blocks
were both `absent`, and nothing said what more memory would buy.

## Options

Only the last was built.

| Option | |
|---|---|
| An LRU's stack distances | Cheap and exact, but for another policy. At 31 s of capacity LRU hits 4.9% of the chat trace, and a node 9.2% |
| Three more policies on a sample of the ids | A node of the fleet holds a few hundred conversations, so a sample that is cheap holds a handful |
| **Count each tier's returns by age, and fill any room with the ages that pay best** | Eviction sees those returns already, for 32 turnovers after a block has gone. It costs a few additions for each segment used |

The node's real hits anchor the estimate, since real eviction does a little worse than the model.

## Against replays

The chat trace, with each block split in ten, on four nodes. Each row is one run, and gives what its
nodes said at the end. The bold figure is the prefix hits that requests really had in that run, so each
column should agree with its bold figure.

Indexes with no network (`experiments/eviction/groups.py TRACE --seconds ...`):

| Run | 15.5 s | 31 s | 62 s | 124 s | 248 s | 496 s | 992 s |
|---|---|---|---|---|---|---|---|
| 15.5 s | 5.5 (**5.9**) | 7.4 | 13.2 | | | | |
| 31 s | 6.7 | 9.0 (**9.2**) | 12.9 | 18.7 | | | |
| 62 s | | 9.6 | 13.4 (**12.7**) | 17.8 | 26.6 | | |
| 124 s | | | 14.5 | 18.1 (**17.8**) | 26.9 | 34.0 | |
| 248 s | | | | 17.9 | 25.5 (**25.1**) | 32.6 | 36.5 |
| 496 s | | | | | 25.3 | 31.7 (**31.8**) | 35.9 |
| 992 s | | | | | | 31.8 | 35.3 (**35.5**) |

Running nodes, on a busy machine: `kvpact bench --store NODES --trace TRACE --split 10 --speed 40 --ranks
1 --slice-bytes 512 --slots 16384`, and then `kvpact status`. Nodes of 4,005 blocks hold 31 s.

| Blocks a node | 2,003 | 4,005 | 8,010 | 16,021 |
|---|---|---|---|---|
| Said by nodes of 4,005 | 7.0% | 9.7% | 13.3% | 19.2% |
| Replayed | 6.1% | 9.5% | 13.3% | 17.5% |

The last replay shared its cores with another, and 1% of its blocks were refused. So did one more of
4,005 blocks, which hit 8.7%.

It is worst at a cliff. For agents whose contexts just fit at twice the capacity, a node said 91% where a
replay gave 81%. It also says too little once the node has no memory left for remembering evicted blocks.

## Wrong guesses

- **Filling the room with the best ages of any tier.** Eviction never lets worth fall with the tier, and
  the model must not either. For chains that are read just twice it said 28% at twice the capacity, where
  a replay gave 46%.
- **Counting what matches find.** Running nodes said 15.4% where requests had 9.5%. Of several reloads
  that followed overlapping matches, all but one counted again. And a shared prompt is matched on both of
  its homes, but read from one. Only hits that are reloaded or offered again now count.
- **Counting misses when a match finds none.** A match asks every lane of two homes, and most of those
  never had the chain. A miss is counted when its block is stored, which is also when the node can look for
  it among the evicted.
