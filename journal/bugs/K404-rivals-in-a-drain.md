# K404: Replicas that race during a drain can each fail a block

**Found by** an independent check of clients' records under faults.

**How it showed.** Two replicas offloaded the same plain keys just as a drain changed the map. Both waited 1.35 s, and each failed one block as
`rival_write`, which the other stored. Nothing was wrong or lost. It was one race in 9,919 offloads of three runs with joins and drains, and two in an earlier run.

**Likely cause,** not traced. Claims go to their nodes in one order, so that no two offloads wait for each other. That order depends on a
node's place in a route, which differs between two maps.

**Test.** `tests/known_bugs/test_races_in_a_drain.py`. It showed in 20 of 900 simulated seeds with a drain, and in none of 100 without.
