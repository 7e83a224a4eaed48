# K185: generations that release 0.1 had retired were not read

**Found by** an independent test of upgrades.

**How it showed.** After an upgrade from 0.1 they were served again. After one by way of 0.3, nodes took the lower
count for a restore of etcd, and emptied the store.

**Cause.** The reader skips the list while its marker is unchanged, and began with the value of an absent marker.
Release 0.1 wrote none.

**Fix.** It begins with a value that no marker has.

**Test.** `tests/membership/test_retirements.py`.

**Cost.** One more call when a node or a command starts.
