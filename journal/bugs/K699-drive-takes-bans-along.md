# K699: a rebooted node takes its bans to another etcd
State: Fixed

Found by an independent test of membership. A live generation of a store of the same name was retired for good.

**Cause.** Only the data directory had the map, and so the store's origin.

**Fix.** The map is noted on every drive too, and in the cache folder.

**Test.** tests/membership/test_own_store.py.

**Cost.** A small synced file on each drive for each map.
