# K759: If ranks share a shard, a burst of offloads fails on healthy nodes

State: Fixed

Found by an independent test at the brief's sizes. 4 to 10 of 20 failed as `node_unhealthy`.

**Cause.** One that waited for its turn at the checksums was taken for stuck.

**Fix.** That wait counts as progress.

**Test.** `tests/simulated/test_long_calls.py`.

**Cost.** None.
