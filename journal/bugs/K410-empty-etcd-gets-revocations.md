# K410: a node brought its revocations to another store's empty etcd

**Found by** a review of the manual's stated limits.

**How it showed.** A directory was started with the address of an etcd that had no store of its name yet. It wrote its map and its
log there. The store that was meant to live there then refused the first one's retired names for good.

**Cause.** The node saved etcd's addresses with its map, but compared them only if it found a map. We had written that such an
etcd cannot be told from an emptied one. At other addresses it can.

**Fix.** A node puts its store back only into an etcd that has one of the saved addresses. Otherwise it exits, and says how to move
a store on purpose: name one old address too, for one start of one node.

**Test.** `tests/membership/test_retirements.py`.

**What is left.** An empty etcd at the node's own addresses, which the operator means as a new store, gets the old directory's log.
An emptied etcd has the same addresses and the same keys. Its cluster id is no help, since etcd derives that from its flags. The two runs differ only
in the operator's mind, and after the second the revocations must come back, by promise 5.
