# K1205: Another etcd at one member's address mixes two stores

State: Fixed

**Found by** an independent test, after reports of etcd's own. A stranger had a dead member's address for 9 s. All nodes joined its store of the same name and merged its log, which retired the live generation for good.

**Cause.** Whatever answered at a known address was taken for the store's etcd, and a map of another origin there for the store founded anew.

**Fix.** A client asks each new connection for its `cluster_id` before it reads or writes, and a node saves that id. A restored or rebuilt etcd has another id too, so the id alone cannot decide. The client follows another etcd on two of three signs:
it has most of the addresses, the known one answers at none, and it has no map, a map of our origin or one of our nodes. Otherwise it counts as a member that is down. A change of `--join` is the operator's word, and discards the saved id.

A command has no saved id. Before it adds a ban or a quota it asks every address, and refuses if two etcds answer.

**Test.** [test_strange_etcd.py](../../tests/membership/test_strange_etcd.py). The run that found it now passes.

**Cost.** One more call for each new connection, which needs no quorum. A ban or a quota waits 1 s for each member of etcd that is silent.

**Limits.** Other commands, ranks, and nodes with no folder believe the first etcd that answers them.
A stranger at an etcd's only address looks like that etcd built anew, and so does one with no such store while all true members are silent.

The first form of this fix let a new rank keep to the first etcd that answered, even an empty one. An existing test found that. A rank now forgets the id of an etcd that has no map.
