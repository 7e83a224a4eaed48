# K851: one node drains all nodes of 0.10, with no `kvpact upgrade`

State: Open

Found by an independent test of the operator's tools. The node had once been started with a mistyped store name, or with no `--join`. 56 of 120 chains were lost.

**Cause.** The fix of K712. That start raised the node's own level, which its editor took for the store's.

**Fix.** An editor goes only by the store's map and log. And a directory that remembers a store of another name does not take a new store's level, so it can still go back.

**Test.** tests/upgrade/test_rolling_upgrade.py.

**Cost.** A store of 0.10 that is renamed during its upgrade still needs `kvpact upgrade`.

**Remains.** Two other triggers, for which no fix was tried. etcd is lost during the upgrade, and an upgraded node with an empty directory founds the store anew (tests/known_bugs/test_refounded_stores.py).
Or etcd and all directories are put back to before a finished upgrade, and a cache folder brings its entry back.

**Left to try.** A founder could take its level from the map in its cache folder.
