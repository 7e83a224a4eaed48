# K1170: A dead Valkey member's address leads to another cluster

State: Fixed

**Found by** an independent test. A server of a second cluster restarted at a dead member's address. Most replicas moved to that cluster for good, `erase` missed the blocks that they stored there, and that cluster's bans retired a live generation.

**Cause.** An executor adopted the topology of whoever answered at a member's address.

**Fix.** Every connection of an executor, whatever it is for, first asks the server for its cluster's names, and is refused unless one of them is known. The check is in the constructor of `Server`, so no caller can leave it out.
An address in `store=` may lead to another cluster only once no member answers, since that is how a store is replaced.

**Test.** `test_a_server_of_another_cluster_at_a_members_address_is_not_used` in [test_departures.py](../../tests/valkey/test_departures.py). The run that found it now passes.

**Cost.** One more `CLUSTER NODES` for each connection. An executor that starts while its only seed leads to a stranger cannot tell, and nor can a command.
