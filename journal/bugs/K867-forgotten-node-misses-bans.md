# K867: a node that the store has forgotten, and that still runs, misses later bans

State: Open

Found by a review of the manual, as caveat X32. A rank that is cut off together with that node goes on reading banned blocks. The node was given up on with
`kvpact drain --gone`, or had no directory and lost its address to another, or is beyond the latest 4,096 dead ones.

**Cause.** Commands wait only for the nodes of the map.

Argument: A node and a rank are cut off, and nothing else happens; or the same, and beyond the cut the node is forgotten and a ban succeeds. The two see the same, and the first run must hit, since no operation may depend on etcd.
So only the command can refuse, and it does until the operator says `--gone`. A dead node and one that is cut off look the same to it, and so do a restart and a second process at one address. If it refused then too, no ban could ever succeed again.

**Fix of the limit of 4,096.** The argument does not cover it. So one absent node, whose id is all zeros, now stands for those that the map has no room for. Bans fail until the operator gives up on that one too. tests/membership/test_restored_with_etcd.py shows it.

**Fix for a node that the operator can reach.** Nor does the argument cover that. `drain --gone` took the map's word that an evicted node was dead, though it may have lost only etcd and the other nodes.
The command now asks the node's address who is there, before it changes anything and again before it forgets the node, and refuses if that node answers.
The test in tests/membership/test_retirements.py fails without it. It costs two calls' timeouts if the address is silent.

**Test of what is left.** tests/known_bugs/test_bans.py, expected to fail.

**Tried.** A lease: a node stops serving once it has heard from neither etcd nor another node for 10 s. That test then passed. It was not kept, since by that rule a store of two stops
if one node dies while etcd is down, and two nodes that are cut off together still serve. Those two objections were not run, and nor were the other stories to their end.
