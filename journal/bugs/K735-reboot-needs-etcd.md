# K735: a node that reboots while etcd is down serves nothing
State: Fixed

Found by an independent test of membership. It knew nobody to ask.

**Cause.** Its map was only on the tmpfs.

**Fix.** As K699. A node that is new after the reboot asks the nodes that the cache folder has noted for its address.

**Test.** tests/membership/test_own_store.py.

**Cost.** None.
