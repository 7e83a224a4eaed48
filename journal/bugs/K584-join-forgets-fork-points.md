# K584: A join forgets fork points, and matches stop short

State: Fixed

Found by an independent check of clients' records under faults. After a shared prompt had expired and nodes had joined, 14 of 80 matches
found 16 of 57 blocks.

**Cause.** Marks are neither saved nor handed over.

**Fix.** A node saves its marks, and gives them to their new owners. The node at which a run begins is told of the fork points before it. It saves
and hands over those too, and marks them at their owners again and again for as long as it holds the run's first block. See `node/serve/fork_points.py`.

A field in each block's record was not built: it changes three formats, and a side file changes none.

**Test.** `tests/simulated/test_fork_points_in_nodes.py`.

**Cost.** One unanswered message for each match that ends in a miss behind a fork point. On a node: up to 6 MB of memory, a side file of up to 1.7 MB, and two dials a second.
