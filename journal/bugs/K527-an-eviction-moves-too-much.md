# K527: With racks, a node's eviction moves over twice its share

**Open.** With 192 nodes in 12 racks, an eviction moves 2.3 to 2.4 times the node's ranges, and its return as many. No block is lost by that.

**One share is out of reach.** All of the node's ranges must move. An editor of 0.9 evens out any map in which a node is a whole range off its share, so eleven twelfths of that many must go to other racks.
They go as whole groups, and the dead node has only one range of a group's four. So three quarters of them come from living nodes, and 1 + 3/4 x 11/12 is 1.7.
Less would need split groups, or uneven shares that 0.9 would undo.

**The rest.** A node has nearly all its groups with the same three partners. Those give up the groups that leave, and cannot take the dead node's place in those that stay, since they are in them already.
So they swap with others in the rack.

We tried giving each node ever different partners, by breaking ties with a hash. Each row has three victims, in a model of the maps.

| Partners | Eviction, 192 nodes | Return | Different groups | First map of 1,000 nodes |
|---|---|---|---|---|
| Fixed, as today | 2.31-2.37 | 2.36-2.42 | 76 | 16 KB |
| Mixed | 1.64-1.70 | 2.26-2.33 | 1,952 | 56 KB |

That saves a sixth of an eviction and a return together. It was not taken: the map is over three times as large, and all figures for queues and overload were measured with groups that seldom overlap.

**Test.** `tests/membership/test_racks_in_maps.py`, expected to fail.
