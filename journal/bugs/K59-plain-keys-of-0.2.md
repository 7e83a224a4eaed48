# K59: behind a name or a proxy, plain keys start empty at the upgrade from 0.2

**Found by.** An independent test of the operator's tools.

**Cause.** Release 0.2 had no terms, so its stand-in took writes at once, and left no trace on this machine. Take two upgrades with the
same short stop. In one, a proxy leads to such a stand-in meanwhile, and a replica replaces a key there. Every replica is restarted
for the upgrade, so no witness is left. The node sees the same in both, and the second must miss.

**What failed.** Release 0.3 kept the keys, and served replaced writes ([K165](K165-stand-in-during-the-upgrade.md)). Dating the stop by
the directory's last write would not help, as no stop is too short.

No new state or message can help, since both runs are over before this release starts.

`--fixed-address` is the operator's word that there was no stand-in, and keeps the keys.

**Test.** `tests/known_bugs/test_store_node.py`.

**How it ended.** [Blocks never change](../write-once.md). Directories of 0.2 are [imported](../volume.md) with their plain keys.
