# K222: a scale-in lost the moved blocks if the emptied server was removed at once

**Found by** an independent test of Valkey as the store.

**How it showed.** `del-node` right after `MIGRATESLOTS`: 474 of 474 moved blocks were absent for good.

**Cause.** A slot's label stays with its source until an executor carries it over, and only listed members were asked.

**Fix.** Each library remembers the addresses of the primaries that it has seen. Before slots are taken with no label,
those that have been removed are asked. A server vouches for its labels while its cluster is down, as it is after
`CLUSTER RESET`.

**Test.** `tests/valkey/test_departures.py`.

**Cost.** One wait of 0.5 s if a removed server is silent.

**What is left.** A server that is stopped before any replica has asked it: see [K84](K84-valkey-cluster-shrinks.md).
