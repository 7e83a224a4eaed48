# K38: A burst of offloads that share plain keys loses its tail

**Found by** the project's own notes, in the simulation.

**How it showed.** The recorded case, one key written again and again, no longer fails: not with 1,000 offloads on real processes, nor
in the simulation with ids or labels, shared shards, or one slow rank. But of 300 `if_absent` offloads that each shared a key with the one
before, 135 failed as `rival_write`, at up to 20 ms a hop.

**Cause.** Such an offload waits on its rank for the one before. Its patience for rivals counted from its submit, so none was left
when it met that one's write on the node, a moment before the verdict.

**Fix.** The wait on the rank counts as a wait for a rival's long transfer. Patience then lasts for 1 s after the earlier offload's last progress.

**Test.** `test_a_burst_of_offloads_that_share_keys_keeps_its_tail`, in `tests/simulated/test_healthy_if_absent.py`.

**Cost.** None.
