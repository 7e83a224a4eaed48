# K667: with unequal racks, a tenant under its quota loses blocks
State: Fixed

Found by an independent test of membership, etcd and racks. With racks of four and two nodes, a tenant at 80% of its quota lost an eighth of its blocks.

**Cause.** A node's part of a quota was its share of the map, which second copies do not follow.

**Fix.** A node works out its share of all copies, and weighs its two shares by the tenant's mix of blocks with one copy and with two, in memory and again on drives. The parts add up to the quota if the tenant's mix is the same on all nodes. With few blocks it is not: 2 of 80 simulated runs with tiny quotas ended over them. That is now part of K492.

**Test.** tests/membership/test_moves_evict_nothing.py, tests/disk/test_room.py.

**Cost.** With both quotas and second copies, a node works out the keepers of 16,384 keys after each change of the map, and meanwhile evicts no such tenant for its quota. On a fixed list it then watches all other nodes.
