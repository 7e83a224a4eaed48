# K1265: If etcd is emptied and a new node starts first, `erase` succeeds for that node alone

State: Open

**Found by** an independent check of 0.10. The simulation still shows it. The old nodes erase the blocks when they return, before they serve any.

**Cause.** The new node founds a store, and nothing that runs knows of the old nodes. To it and to the command, that is a new store.

**Tried.** Nothing was built. A command could refuse while its machine's cache folder names nodes that the map lacks, or until a replica has called, as on a fixed list. The first helps only on machines that ran a rank,
and the second ends as soon as a new replica starts. Only a record outside etcd and the nodes would do, such as the store's origin in `--store`.

**Test.** The last one in [test_lost_nodes.py](../../tests/membership/test_lost_nodes.py), expected to fail.
