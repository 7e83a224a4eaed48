# K114: A node paused for 35 s before a verdict loses the new write and the one before it

**Found by** a review of the code, and shown on real processes.

**How it showed.** 16 blocks were `stored` twice, and 7 then missed as `absent`. A pause of 20 s lost nothing.

**Cause.** Executors forgot a verdict after 30 s, by when the node would have dropped the write. But a paused node's
time stands still.

**Fix.** A verdict is owed until the node acknowledges it or leaves the store. That is bounded, since a node that
is away is sent no new offloads (see [K70](K70-shard-backlog.md)).

**Test.** `tests/simulated/test_verdict_delivery.py`, with pauses of 35 s and 100 s.

**Cost.** A node that never returns leaves a few hundred bytes in each executor, for each offload that was open.
