# K718: once nodes have rebooted, a minority declares the rest dead
State: Fixed

Found by an independent test of membership, etcd and racks. Two of five nodes evicted the other three.

**Cause.** A node counted as a mere replacement while a dead node was listed as a holder of all its ranges. Its earlier self is, for ever.

**Fix.** An editor disregards the holdings of nodes that were absent before most fell silent.

**Test.** tests/membership/test_map.py.

**Cost.** None.
