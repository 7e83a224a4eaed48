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

The weight goes into the field that held the node's memory, so editors and replicas of 0.11 agree on shares and on second copies. It is never above the memory, so no drive earns anything.
It falls only with the memory, so an upgrade or a restart gives no other node more than it had.

## Details that were needed

- **It is kept in the node's folders,** with the sizes for which it was chosen. Worked out anew at each start, it would depend on which nodes happened to be up.
- **A node that has not read etcd yet goes by the map's weight.** Editors let in a member that merely answers them, and a weight that has risen stays.
- **A new id at an old address inherits the weight.** Otherwise a reboot that empties a directory would shift the shares.
- **In a store of over 64 nodes, the three editors stand for all.** A fleet that starts together must not read every record a thousand times.

## What is left

Nodes that found a store, and a newcomer that meets only nodes of 0.11, go by their memory as before. A node that loses a drive keeps its weight.
If the drives may take few writes, a newcomer without drives gets less than its memory could hold. None of these was measured.
