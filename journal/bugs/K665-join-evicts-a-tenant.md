# K665: a join evicts a tenant that is under its quota
State: Fixed

Found by an independent test of membership, etcd and racks. At 70% of its quota, a tenant lost a sixth of its blocks.

**Cause.** A taker learned its larger part only once a second, after it had confirmed the blocks.

**Fix.** The part follows each map at once. While a node's share changes or it has blocks to give, each block that moves takes its room along, so only the tenant's own offloads evict. Afterwards each node enforces its own part again.

**Test.** tests/membership/test_moves_evict_nothing.py.

**Cost.** The parts are estimates until 2 s after a node's share last changed.
