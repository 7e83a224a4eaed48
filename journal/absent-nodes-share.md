# An absent node idled its group

A new run chose the home with fewer nodes out of use, before it looked at load. So while one node was dead, the three others of its group got few blocks, and the rest evicted ([K967](bugs/K967-absent-node-idles-its-group.md)).

| Real processes, one node of 16 dead, one run each | Blocks for each of its mates | For the others | Hits, at 85% full |
|---|---|---|---|
| Before | 450-620 | 1,800-2,240 | 96.3% |
| One absent node does not count against a home, but two do | 1,490-1,660 | 1,550-1,970 | 100% |
| **None counts** | 1,488-1,664 | 1,552-1,968 | 100% |

The term is deleted. A lane whose node is out of use already went to the other home, so a home with no node left loses every lane by that rule alone.

We expected to need a third place for that lane, since it all goes to one counterpart. But that is so only within a run. The other home comes from the run's hash, so over many runs the lane lands on all nodes.

The cost: such a run lies in two groups, and with racks in two racks. Under overload its two parts may be shed apart. Neither was measured.
