# K851: one node drains all nodes of 0.10, with no `kvpact upgrade`

State: Fixed

Found by an independent test of the operator's tools. The node had once been started with a mistyped store name, or with no `--join`. 56 of 120 chains were lost.

**Cause.** The fix of K712. That start raised the node's own level, which its editor took for the store's.

Two more triggers were found later. etcd is lost during the upgrade, and an emptied node founds the store anew. Or all is restored to before a finished upgrade, and a cache folder brings its entry back.

**Fix.** Only `kvpact upgrade` has nodes of the last release drained, by a field that it writes in the map, `upgraded_to`. Neither a founder's level nor the log does.
A store's first level no longer closes a directory to 0.10 either ([K732](K732-empty-node-finishes-the-upgrade.md)), which replaces the rule for mistyped names.

**Test.** tests/upgrade/test_rolling_upgrade.py, with nodes of 0.10. With an editor that goes by its node's own level again, three of the four cases were seen to fail. The mistyped name still passed.

**Cost.** A node of 0.10 can join a store that began with 0.11, until `kvpact upgrade` has been run there.
