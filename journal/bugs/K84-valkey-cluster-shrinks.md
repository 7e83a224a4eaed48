# K84, K155, K164: a Valkey cluster that loses a server

**Found by** independent tests of Valkey as the store.

**How it showed.** After a scale-in, the server that took the slots was refused for an hour (K84). After `CLUSTER FORGET`
of a dead server, no new replica became ready (K155). In a cluster of two, one dead server stopped the other (K164).

**Cause.** Valkey makes a server that loses its last slot a replica of the taker, and the taker's backlog outlasts
that. Executors turned down a topology with an unassigned slot. Valkey serves nothing without a majority of its primaries.

**Fix.** In a cluster, a replica is gone once the cluster no longer lists it, and its primary keeps its blocks. An
unassigned slot's blocks go to a neighbour, which turns them away.

The new test found another loss: an executor took the removed server for one that had stood in for the taker, and had
the taker emptied. A visit now names its cluster.

**Test.** `tests/valkey/test_upkeep.py`.

**Cost.** None was seen.

**What is left.** Until the emptied server is removed the taker is refused, and the blocks that moved are lost, since a
replica cannot yield their labels. K164 is Valkey's own rule: it refuses every command on a key, so no client can store there.
