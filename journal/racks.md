# Racks

A run lies on four nodes, and its hits end at the first block that is missing. Groups were four nodes a quarter of the table apart, so with
racks of consecutive addresses each spanned four racks. One lost rack of six then cut two thirds of the long chains.

Three things were fixed in advance. A block's place is part of its id. Replicas and editors of release 0.9 share the store with ours. And stored chains must
still be found.

## In a map

Lanes stay 1,024 ranges apart, and the editor gives a group's four ranges to one rack. No key changes.

| Option | Why not |
|---|---|
| Give each rack whole groups, in proportion to its capacity | An editor of 0.9 moves ranges until each node is within one range of its share. The two would undo each other's maps for ever |
| Teach founding, eviction and evening out each to move groups | Three rules, and none mends a map that is scattered already |
| **The old rules say how many ranges each node gets, and one function picks which** | Chosen. A map that 0.9's editor had scattered by a join, with 28 split groups, was mended to none. That editor found nothing to do in ours |

Ranges that move, in nodes' shares. Without racks a join, a death or a drain moves one:

| Nodes, racks | A join | A death | A drain | A lost rack | To deal a map at rest | The map after all four |
|---|---|---|---|---|---|---|
| 48, 6 | 2.3 | 2.2 | 2.4 | 8.2 of 8 | 27 ms | 5 KB |
| 192, 12 | 2.0 | 2.0 | 2.0 | 16.1 of 16 | 37 ms | 8 KB |
| 1,000, 25 | 1.2 | 2.4 | 2.5 | 40.0 of 40 | 120 ms | 25 KB |

The second share is the price of racks. A new node may take only one lane of each group that comes to its rack, so its neighbours take the other three, and pass it
lanes of their own. For the same reason an eviction moves some living nodes' ranges. In one simulated run, 14 of 4,096 had another owner after the node was back.

What failed:

- **A few split groups seemed harmless.** 4,096 ranges over six racks leave each a remainder. But such a group can have both homes of one lane in one rack, and a test
  then could not store one chain of 100 whole. Shares are now rounded up or down so that racks get multiples of four. Where no such rounding exists, a few are still split.
- **Groups were dealt in a shuffled order,** to spread each rack's opposites. The map of 1,000 nodes no longer compressed: 66 KB, against 25.

## Two homes in two racks

A run's second home was its first candidate on another node. "In another rack" would depend on the map's whole history. With six racks, every walk would have to
ask four homes to find all but one run in 200, and with two racks even six homes leave one run in 32 with none.

So each place has one fixed *opposite*, and the editor keeps opposite groups in different racks. A run whose two homes share a rack uses the first one's opposite instead.
A walk then has at most one more place to try, and tries it only for its first missing block.

A wrong guess: asking old places only for a match's own first missing block. A match that goes on from another must find the earlier blocks too, or it does not
know which run it is in. A seeded test that changes the racks under growing chains found a match of 12 blocks instead of 36.

## On a fixed list

There `place % nodes` must hold for ever, so the lanes move instead: to places whose nodes are in the home's rack. That needs every executor to have the same table of racks,
even one that starts while a rack is dead. Nodes know neither the list nor each other.

| Option | Why not |
|---|---|
| Groups of four neighbours in the list | Needs no table, but is right only for racks with consecutive addresses and a multiple of four nodes |
| Each executor uses the greetings that it has had | One that starts during a fault forms other groups, and misses everything past block 16 |
| **Executors keep the table in the store's log** | Chosen. It is already copied to all nodes, read before any work, and keeps every version |

Racks count only once all nodes have one. Otherwise a rolling restart would leave 48 layouts, and walks would ask them all. The layout without racks is asked
for ever, since a replica of 0.9 may write it. That costs two questions, in a round trip that a match which ends inside a run makes anyway.

## Figures

`python -m benchmarks.targets lost-rack`: 48 node processes on three cores, and 4,000 chains of 100 blocks. Two racks are paused in turn, and then a third is killed.
A new chain comes every 20 ms from the moment of the loss.

| Store | Hits that remain | The worst rack | New chains that failed |
|---|---|---|---|
| Six racks that no node names, fixed list | 49.3% | 49.1% | Some, throughout the 4 s that were watched |
| Six racks, fixed list | 83.6% | 83.3% | None |
| Six racks, etcd | 83.4% | 82.9% | None |
| Twelve racks, fixed list | 91.7% | 91.4% | None |
| Twelve racks, etcd | 91.7% | 91.6% | None |

The first matches wait 0.8 s for a paused node, and then take the other home. With six racks, the slowest new chain was stored after 0.89 s on the fixed list, and 1.14 s in etcd.
