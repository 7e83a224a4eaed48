# K214: one node that is empty or dead at the upgrade from 0.4 costs all nodes their plain keys

**Found by** an independent test of upgrades.

**How it shows.** All nodes are stopped for over 5 s and upgraded, while etcd runs on. One returns empty, or not at all.
All plain keys start empty. Placed keys stay.

**Cause.** Releases up to 0.4 listed none of etcd's processes, so the first roll call has no proof that etcd was not
restored. That leaves the two runs of [K12](K12-death-during-an-outage.md): the missing node may have evicted the others.

**Considered.** etcd's metrics give its start time, which could be compared with when the nodes stopped. But old keys
can be written into a running etcd, and only a key that those releases did not write shows that. It has served replaced
writes before, so the default stays a miss.

**Test.** `tests/membership/test_restores.py`, marked as expected to fail.
