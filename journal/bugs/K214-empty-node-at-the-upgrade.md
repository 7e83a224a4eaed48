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

**How it ended.** There is no roll call. The first upgraded node takes the old map over, whoever is missing: see [a map of volumes](../volumes-in-a-map.md). The tests named above went with the
leases. Its test is now `test_directories_that_come_one_by_one_take_their_old_ranges` in `tests/membership/test_upgrade.py`.

Since [K1297](K1297-backup-of-0.10-serves-erased-blocks.md), the others withhold their blocks until a dead node is back or given up on, since their files may be a backup.
`tests/migrations/test_released_nodes.py` used to ask for hits meanwhile. It now asks for none, for `kvpact status` to name the node, and for those hits after `kvpact drain --gone`.
