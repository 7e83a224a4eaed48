# K882: a node that changes its address while etcd is down is not found

State: Fixed

Found by a review of the manual, as caveat X48. Its blocks miss until etcd is back. None is lost.

**Cause.** Ranks know a node's address only from the map, and only etcd orders maps.

**Tried.** Nodes passed the new address on beside the map, and calls to the old one went there. That found the node, but an independent test then lost blocks in two ways, so it was undone.
A copy of a directory drew callers from an original that was paused for 6 s, and both went on serving. And rerouted links outlived the outage, so they brought the node the work of another that had taken its old address.

**Tried again,** with a twin that stops serving once it hears that the original is back. In the simulation the original was paused for 20 s while etcd was down. The twin did stop,
but it took along the 20 to 26 blocks that it had confirmed, in 4 of 4 seeds. That is [K698](K698-later-twin-wins.md)'s loss, and this bug loses none, so it was not kept.

**Left to try.** Only reads could go to the new address. The node would still have to count as absent for offloads, expiries and bans.

If all nodes move while etcd is down, no process has any other's address, and each sees what it would if the others were dead. It misses.

## How it ended

[Only reads go to the new address](../relocations.md). The tests are in tests/membership/test_relocations.py.
