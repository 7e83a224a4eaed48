# K882: a node that changes its address while etcd is down is not found

State: Open

Found by a review of the manual, as caveat X48. Its blocks miss until etcd is back. None is lost.

**Cause.** Ranks know a node's address only from the map, and only etcd orders maps.

**Tried.** Nodes passed the new address on beside the map, and calls to the old one went there. That found the node, but an independent test then lost blocks in two ways, so it was undone.
A copy of a directory drew callers from an original that was paused for 6 s, and both went on serving. And rerouted links outlived the outage, so they brought the node the work of another that had taken its old address.

**Left to try.** The same, with rerouted links closed whenever their entry changes, and a twin that stops serving once it hears of the other.

 If all nodes move while etcd is down, no process has any other's address, and each sees what it would if the others were dead. It misses.

**Test.** tests/known_bugs/test_moved_nodes.py, expected to fail.
