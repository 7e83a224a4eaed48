# K882: a node that changes its address while etcd is down is not found

State: Open

Found by a review of the manual, as caveat X48. Its blocks miss until etcd is back. None is lost.

**Cause.** Ranks know a node's address only from the map, and only etcd orders maps.

**Fix.** A node that has been without etcd for some seconds asks its old address. If no node answers, it tells its peers where it is, and they tell each other and the ranks.
The map stays as it is: calls to the old address go to the new one, until etcd is back. A twin at the map's address takes them back. tests/membership/test_relocations.py shows it.

**Cost.** One new request, `Relocate`, which is sent only while etcd is away. Parts of 0.10 do not follow.

**Remains.** Another node of the store has the old address, as after a swap. Ranks store that share's new blocks there, and rerouting would hide those. Left to try: handing those over without a map.

Argument: If all nodes move while etcd is down, no process has any other's address, and each sees what it would if the others were dead. It misses.

**Test.** tests/known_bugs/test_moved_nodes.py, expected to fail.
