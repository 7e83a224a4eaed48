# K882: a node that changes its address while etcd is down is not found

State: Open

Found by a review of the manual, as caveat X48. Its blocks miss until etcd is back. None is lost.

**Cause.** Ranks know a node's address only from the map, and only etcd orders maps.

**Left to try.** No fix was built. The node could tell its peers its new address, and they could pass that on beside the map. Ranks and handovers would then need addresses that no map has.

**Test.** tests/known_bugs/test_moved_nodes.py, expected to fail.
