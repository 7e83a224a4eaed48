# K167: A rank that dies during a node's pause makes the others withhold their verdicts

**Found by** an independent test of the core.

**How it showed.** A node was paused for 3 s before a verdict, and the rank that probed it was killed. Blocks that were
`stored` missed for good, and so did the writes before them.

**Cause.** Only its prober may dial a sick node, and nothing names another when that rank, or the leader, is gone.

**Fix.** A rank that owes a node a verdict, and has no running epoch, probes the node itself. This came with
[K55](K55-close-loses-stored.md).

**Test.** `tests/simulated/test_verdict_delivery.py`: a rank that outlives the prober.

**Cost.** A sick node gets a probe from each rank of a broken replica that owes it a verdict.
