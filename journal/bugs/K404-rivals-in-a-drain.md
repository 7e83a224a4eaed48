# K404: Replicas that race during a drain can each fail a block

**Found by** an independent check of clients' records under faults.

**How it showed.** Two replicas offloaded the same plain keys just as a drain changed the map. Both waited 1.35 s, and each failed one block as
`rival_write`, which the other stored. Nothing was wrong or lost. It was one race in 9,919 offloads of three runs with joins and drains, and two in an earlier run.

**Cause.** Claims go to their nodes in one order, so that no two offloads wait for each other. That order depends on a
node's place in a route, which differs between two maps.

**Fix.** Addresses are in one order under every map. So any circle of waiters has one that has turned back to an address that is not above all
that it has claimed before. If that one's rival has stood still for 0.3 s, it writes beside the rival. Both may then be `stored`, which is
harmless, since blocks never change. In each of the three seeds exactly one claim did so.

| Option | Why not |
|---|---|
| Holders first, and then owners by address | A giver takes writes until its taker has the map, so one offload meets it as an owner and another as a holder |
| Give up the earlier claims, and begin again | Their writes are complete by then, and a peer may have voted for them |
| Never wait after turning back | Most races during a drain would store their blocks twice |

**Test.** `tests/membership/test_races_in_a_drain.py`. It showed in 20 of 900 simulated seeds with a drain, and in none of 100 without.
