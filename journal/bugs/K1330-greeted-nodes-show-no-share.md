# K1330: A rank that is short of descriptors shows no share for the nodes whose logs it seeks

State: Open

**Found by** a simulated test of 70 nodes, once the simulation's nodes began without a whole log, as real ones do. Whether 0.12 has it is not known, since its simulation never vouched.

**Cause.** In a new store, or after all nodes have rebooted, a rank greets every node to read its log. `Stats.nodes` gives 0 for a node that is being greeted,
and the greeting cannot end while the rank can open no link. No call fails for it, and the node is not reported as sick.

**Fix.** None was tried. Only the greetings at a rank's start need to show in its stats.

**Test.** A case of `test_a_rank_that_is_short_of_descriptors_blames_no_node` in [test_ailing.py](../../tests/simulated/test_ailing.py), expected to fail.
