# K1206: A moved node's blocks miss without etcd before an upgrade, and as etcd returns

State: Fixed

**Found by** two independent tests. In one, 26 of 60 chains missed while etcd was down, in a store that had not finished its upgrade. In the other they hit during the outage, and missed for 0.3 to 1.3 s as etcd returned.

**Cause.** A node told its new address only once the upgrade was finished. And nodes and ranks forgot all such addresses as soon as etcd answered, before the map had them.

**Fix.** It tells the address at any level. The address is kept until a map has moved or dropped that member, or etcd has been back for 10 s; the latter is for a copy of a running node, which no map takes in.
That was not enough in one simulated run. The moved node was backing off from etcd, as a starting fleet must, and the editors declared it dead first. So a node that has told a new address does not back off.

**Tests.** Those that name this id in [test_relocations.py](../../tests/membership/test_relocations.py), simulated.
