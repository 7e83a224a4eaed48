# K965: a node judges all paths by its nearest one

State: Open

Replicas 80 ms away had 72-78% of their new blocks shed as `overloaded`, on links that were a fifth full. At 20 ms, about half of the hits were on time.

**Cause.** `Ceiling.limit_s` in `node/link/gauges.py` follows the least round trip to any peer. A far replica's turn takes longer, and so counts as a queue.

**Test.** `tests/known_bugs/test_paths.py`, simulated: 16 MiB over a round trip of 40 ms take 0.5 s alone, and 8.4 s beside a near replica.
