# K34: Healthy `if_absent` offloads fail as `rival_write` after 1.6 s in line

**Open.** No block is lost or wrong: the block that fails is one that a rival is about to publish.

**Found by** the project's own notes, and shown on real processes by an independent test of the core.

**How it shows.** Sixteen replicas each share one key with the one before, and the node is 60 ms away each way. The last
ones fail.

**Cause.** An offload has one verdict, which waits for the verdict of each rival that it met. So the line takes a few round
trips for each member, and patience ends at a fixed age.

**Why more patience is no fix.** Take two runs with the same messages at the same times. In one the path has always taken
60 ms, and promise 7 wants every offload to succeed, which takes over 2 s. In the other a fault has just slowed it, and
promise 3 wants every completion within 2 s. Nobody can tell them apart. Waiting for as long as the line moves was
tried in two forms, and both gave late completions ([deadline](../deadline.md)).

**What could fix it.** Verdicts for parts of an offload, so that the blocks that it has won are published while it still waits
for the others. That changes the agreement, and has not been tried.

**Test.** `tests/simulated/test_healthy_if_absent.py`, expected to fail.

**Weighed since, on paper.** An offload that would wait for a rival which itself waits could claim nothing meanwhile. Nobody would then wait for it, and
this line would be two deep. But a line of ever longer prefixes of one chain would then send its slices one after another, and fail sooner than today,
unless the longest went first.
