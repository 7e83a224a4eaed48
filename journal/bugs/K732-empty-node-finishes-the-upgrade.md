# K732: a listed node that starts empty during an upgrade finishes it alone
State: Fixed

Found by an independent test of the operator's tools. The earlier release then refuses that node's directory.

**Cause.** A listed node with new folders takes the newest level, since it cannot tell a new store from an old one.

**Fix.** It still takes that level, and notes so. But its directory and drives keep 0.10's numbers until the upgrade's entry comes. The formats differ in nothing else. Members of a store in etcd do the same.

**Test.** tests/upgrade/test_rolling_upgrade.py. It replaces a script that went back to 0.9, which is no neighbour of 0.11.

**Cost.** 0.10 opens a new store's files too, until `kvpact upgrade`. After going back, it does not count the blocks that the node stored meanwhile towards a quota.
