# How large a share a node asks for

## The problem

Shares followed memory. A node that joined with more memory and smaller drives than the others was handed more than it could hold, and evicted it: 208 of 384 blocks in
[K918](bugs/K918-more-memory-overflows-the-drives.md)'s test. What a node holds lies between its memory, if its drives may take few writes, and its memory and drives together. Which it is depends on the load.

| Rule | Result |
|---|---|
| Editors weigh each node by the larger of its memory and its drives | Built, and undone. Old editors put the shares back (K947), a drive that never opened earned 84% of the store (K948), and a plain upgrade evicted up to 25 chains (K949) |
| Shares follow what nodes really hold | Not built. A full store is the normal state, so the map would never rest |
| The map keeps every node's sizes | Not built. At 1,000 nodes, each join would send every rank about 50 KB more |
| **A node weighs itself, by the smaller of its share of memory and its share of memory and drives** | No block is lost in that test |

The weight goes into the field that held the node's memory, so editors and replicas of 0.11 agree on shares and on second copies. In 0.12 it was never above the memory, so no drive earned anything.
It fell only with the memory, so an upgrade or a restart gave no other node more than it had.

## Details that were needed

- **It is kept in the node's folders,** with the sizes for which it was chosen. Worked out anew at each start, it would depend on which nodes happened to be up.
- **A node that has not read etcd yet goes by the map's weight.** Editors let in a member that merely answers them, and a weight that has risen stays.
- **A new id at an old address inherits the weight.** Otherwise a reboot that empties a directory would shift the shares.
- **In a store of over 64 nodes, the three editors stand for all.** A fleet that starts together must not read every record a thousand times.

## The second form, in 0.13

Independent tests found four ways in which that rule lost blocks in plain use or after a power cut.

| Bug | Step | What was wrong | Chains lost |
|---|---|---|---|
| K1294 | Each node restarts with half its memory | A weight fell with the memory alone, so the others' drives overflowed | 39 of 560 |
| K1299 | A drained node returns with smaller drives | It kept a weight for which it held nothing | 54 of 520 |
| K1301 | A large node is replaced by its twin | The mean weight for a byte of memory counted what small drives leave idle | 24 to 27 of 500 |
| K1204 | The first node back from a power cut | It chose for good, having heard nobody | Over 2% of those on drives |

**The rule now: a weight changes only as far as both of a node's sizes call for, and never on a guess.** The sizes are its memory, and the most that it can hold.
Each gives a weight, by comparison with the other nodes. A newcomer takes the smaller. A node that has a share keeps its weight while that lies between the two.
None of the four cases loses a chain any more.

- **The most that it can hold is the larger of memory and drives, and no longer their sum.** By the sum, halving a memory that is a quarter of the drives still lowers the weight by a tenth.
- **A weight may exceed the memory,** or the twin of a node whose memory was lowered would get less than that node. Only the ratios matter.
- **Memory is compared with the fullest, and drives with the mean.** The fullest for both would give every twin the same share.
  But then one node that has lost its drives would earn each newcomer a share that it cannot hold, which is K918 again.
- **A weight is a stopgap until the node has heard half of the others' weight.** It is not saved, and the node's record says so, since no other may go by it.
  Without that mark, two nodes that restart together with twice and half their memory scale themselves by each other, and end at 16 to 1 in place of 4 to 1.
- **If all running nodes have stopgaps,** they begin anew from their memory, but only once they have half of the weight with the absent nodes counted. Nodes without drives may be back first, and declare the others dead.

| Option | Why not |
|---|---|
| Keep the map's weight until half is heard, and change nothing else | A prototype ended K1204 alone |
| Editors work out all shares from sizes in the map | Not built. Editors of 0.12 would put them back, as in K947 |
| The map keeps two rates, from which each node works out its weight | Not built. It needs no other node's word, even in a large store. But a store whose editors run 0.12 has no rates, so the rule above would be needed as well |
| A taker refuses a move that only follows a change of weights | Not built. In a full store that move would never end |

The figures of the options and of the mark are worked out, and not measured.

**Cost.** A node that is new or has other sizes reads all records once, and again at each change while its weight is a stopgap. A node whose memory alone was lowered keeps its share, so with few writes allowed it evicts sooner than the others.

## What is left

Nodes that found a store go by their memory. A node that loses a drive keeps its weight. Beyond 64 nodes, a newcomer sees only the nodes that keep a record, which may all be small.
The twin of a node with the smallest drives gets less than that node had, if that one was a founder or has lost a drive.
If the drives may take few writes, a newcomer without drives gets less than its memory could hold. None of these was measured.
