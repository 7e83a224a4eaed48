# K666: giving racks to a running store evicts blocks
State: Fixed

Found by an independent test of membership, etcd and racks. Restarting six nodes with `--rack` lost 3 to 5% of a store that was 80% full.

**Cause.** Nodes swap ranges, and one that was filled faster than it emptied overflowed.

**Fix.** That of [K663](K663-lost-rack-evicts-last-copies.md).

**Test.** tests/membership/test_moves_evict_nothing.py.

**Cost.** As there.
