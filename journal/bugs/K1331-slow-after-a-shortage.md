# K1331: A node is taken for slow when a shortage of cores ends

State: Open

**Found by** seeds of the scenario `starved`: a match missed as `node_unhealthy` about 2 s after every process had its core back. With one rank, two nodes and a fortieth
of a core for each process, a node was taken for slow in 23 of 60 seeds. It was in use again within a second in the two runs that were read. It has not been seen on real processes.

**Cause.** Not traced. Probably the suspect's trial falls in the shortage, and those of the nodes that it is compared with after it.

**Fix.** None was tried.

**Test.** `test_no_node_is_taken_for_slow_when_a_shortage_of_cores_ends` in [test_found_by_seeds.py](../../tests/simulated/test_found_by_seeds.py), expected to fail. So is seed 101 of that scenario in [test_simulation.py](../../tests/simulated/test_simulation.py), in which such a node makes a match miss.
