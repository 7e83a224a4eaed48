# K604: A lossy node is not told from healthy ones while all links are full

State: Open

**Found by** a scale model of a fleet. The node went in and out of use. In one run, a rack that dropped half its packets left 73% of blocks hit on time, and a dead one 95%.

**Cause.** A node is unfit only if others pass a comparison: six round trips with 1 MiB, in 50 ms. On full links one round trip took 20 ms, so none passed.

**Fix, in part.** A comparison leaves out the time of its shortest step, as the ordinary trial leaves out its round trip. So a steady queue of up to 50 ms no longer fails it.
That blames no healthy node for a replica's own full link: a seeded test shows that a link which passes the comparison passes the ordinary trial too.

Four nodes with full links of 200 Mbit/s and three replicas, one node losing half its packets for 20 s. In each of two runs, the replicas took it out of use 3 times, once each, and 4 times before.
Two runs with the replicas' own links full took no node out of use. The fleet's run was not repeated.

**What remains.** A queue that varies, by more than 50 ms over the six steps, still fails the comparison. On a replica's own link such a queue can fail a healthy node's trial, so it must.
Left to try: keeping a node out of use that several replicas' trials have found slow, with no comparison.

**Test.** tests/store/test_trials.py, and tests/health/test_exams.py, where the uneven queue is expected to fail.

**Cost.** None measured.
