# K965: a node judges all paths by its nearest one

State: Fixed

Replicas 80 ms away had 72-78% of their new blocks shed as `overloaded`, on links that were a fifth full. At 20 ms, about half of the hits were on time.

**Cause.** `Ceiling.limit_s` in `node/link/gauges.py` followed the least round trip to any peer. A far replica's turn took longer, and so counted as a queue.

**Fix.** [Each turn is judged by its own path](../far-paths.md). That page has the figures, and the paths that it cannot see.

**Test.** `tests/simulated/test_far_paths.py`: 16 MiB over a round trip of 40 ms take 0.5 s, and without the fix 9.7 s beside a near replica.
