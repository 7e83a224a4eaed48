# K1200: If all nodes reboot and one stays away, every earlier block misses

State: Open

**Found by** two independent tests. All retained blocks of the nodes that were back missed, also those with two copies, in a store that had never had a ban.

**Cause.** A reboot of all nodes in reach cannot be told from their restore, and only another node could vouch.

**Fix.** With etcd it is fixed, as long as one of etcd's members has run throughout. On a fixed list, or if etcd has restarted too, it is open: [the design](../whole-logs-and-old-writes.md) argues that a rank cannot vouch, and that nothing else tells the two runs apart.
`kvpact status` now names the node that is awaited.

**Test.** [test_restored_with_etcd.py](../../tests/membership/test_restored_with_etcd.py) for etcd, and [test_bans.py](../../tests/known_bugs/test_bans.py) for a list, expected to fail.
