# K270: A starved node is taken for sick in one simulated seed

**Open.** That seed was not traced, and no fix has been tried.

**Found by** the simulation: `python -m simulation --seed 801114`, a run of `starved`. It was the only failure among 1,500 seeds. Release 0.5 fails it too.

**How it shows.** The node waits for a core, and reads its input about every 0.3 to 0.5 s. One rank is opening a new link to it, and takes it for sick,
although it answers.

**Test.** The seed tells another story since the simulation's workloads changed. So `tests/simulated/test_starved.py` stages a node that reads
its input at fixed gaps, while ranks open links to it. Gaps of 0.3 s and 0.5 s pass. At 0.7 s the offload fails as `node_unhealthy`, which is
expected to fail: the greeting and the first answer take a gap each, and only the answer counts as progress. That may not be the seed's cause.

Seed 404639 at a01c66e and seed 99306 at 560dc57 fail the same check in `starved`. They were not traced.
