# K1336: Transfers on a slow node take longer than its queue explains

State: Open

**Found by** a simulated test whose run was drawn anew once nodes began to resume from their files. With 16 ranks on one machine and a node at a tenth of its speed, a transfer in
that node's own queue took 6.4 to 8.0 s in 6 of 10 seeds, which is over the test's limit. Before that change it took 5.7 to 6.5 s in 4 of 10, and the test's one seed was not among them.
Other calls kept their limits in all 20 runs.

**Cause.** Not traced, nor whether the difference between the two sets of runs is chance. It may be a case of K29.

**Fix.** None was tried.

**Test.** One case of `test_a_slow_node_costs_other_work_no_more_than_a_stopped_one` in [test_load.py](../../tests/simulated/test_load.py), expected to fail.
