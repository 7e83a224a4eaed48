# K84, K155: a Valkey cluster that loses a server

**Found by** independent tests of Valkey as the store.

**How it showed.** After a scale-in, the server that took the slots was refused for an hour (K84). After `CLUSTER FORGET`
of a dead server, no new replica became ready (K155).

**Cause.** Valkey makes a server that loses its last slot a replica of the taker, and the taker's backlog outlasts
that. Executors turned down a topology with an unassigned slot.

**Fix.** In a cluster, a replica is gone once the cluster no longer lists it, and its primary keeps its blocks. An
unassigned slot's blocks go to a neighbour, which turns them away.

A replica's first synchronisation wipes its labels, so the moved blocks were still lost. So an executor now turns
`cluster-allow-replica-migration` off on each server. See also [K205](K205-scale-in-empties-the-taker.md) and
[K222](K222-removed-server-takes-its-labels.md).

**Test.** `tests/valkey/test_upkeep.py` and `test_departures.py`.

**Cost.** kvpact changes one setting of the server.

**What is left.** Both have tests in `tests/known_bugs/test_valkey.py`.

- A user that may not run `CONFIG` cannot change the setting, and Valkey's rules cannot allow just that one. Other ACL users now do.
- A source that is stopped before a replica has asked it takes its labels with it. A label could travel in a key. But the
  target sees the same if the source cancelled too late, went on writing while cut off, and then died. There it must miss.
  The source could stop serving after any export until the target has answered. But a withdrawal that waits in its library would still die
  with it. And the label's key would outlast the source's era in a file. So that was not built.

**How it ended.** With [write-once blocks](../valkey-write-once.md) nothing has to be handed over, and a server may have replicas.
kvpact no longer changes the setting. See `tests/valkey/test_departures.py`.
